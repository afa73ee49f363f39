// Usage: record-store-fixture.js OLD_SDK/dist/src/index.js > test/fixtures/store-VERSION.json
// Prints the store that an older SDK leaves after final, failed and interrupted payments.

import { join } from "node:path";

import { open } from "lmdb";

import type * as Sdk from "../../src/index.js";
import { Cluster } from "./cluster.js";
import { chainIdPlaceholder, createFixtureRequests, fixtureAccount, type StoreFixture } from "./store-fixture.js";

const sdk = (await import(process.argv[2] ?? "")) as typeof Sdk;
const cluster = new Cluster();
await cluster.start();
try {
  const path = join(cluster.rootDirectory, "old-store");
  const store = new sdk.FileStore(path);
  const client = await sdk.Client.fromGenesisFile(cluster.genesisPath, { urls: cluster.listUrls() });
  const key = await sdk.readDevelopmentKey(cluster.walletSeedPath, fixtureAccount);
  const fixture: StoreFixture = { entries: {}, finalTransactions: [], delayedTransactions: [] };
  for (const name of ["paid", "failed", "unsent", "delayed", "last"] as const) {
    const sign: Sdk.Signer["sign"] = (message, transaction) => {
      if (name === "delayed") fixture.delayedTransactions.push(transaction);
      if (name === "unsent" || name === "delayed") throw new Error("interrupted");
      fixture.finalTransactions.push(transaction);
      return key.sign(message, transaction);
    };
    await client
      .createWallet({ account: fixtureAccount, signer: { ...key, sign }, store })
      .payBatch(createFixtureRequests(name));
  }
  await store.close();
  const database = open<string, string>({ path, encoding: "string" });
  for (const entryKey of [...database.getKeys()]) {
    fixture.entries[entryKey.replace(client.chainId, chainIdPlaceholder)] = database.get(entryKey) as string;
  }
  console.log(JSON.stringify(fixture));
} finally {
  await cluster.stop();
}
