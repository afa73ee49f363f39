// Usage: record-store-fixture.js OLD_SDK/dist/src/index.js > test/fixtures/store-VERSION.json
// Prints the store that an older SDK leaves after final, failed and interrupted payments.

import { join, resolve } from "node:path";

import type * as Sdk from "../../src/index.js";
import { Cluster } from "./cluster.js";
import {
  chainIdPlaceholder,
  createFixtureRequests,
  fixtureAccount,
  openDatabase,
  type StoreFixture,
} from "./store-fixture.js";

interface StoreSdk extends Pick<typeof Sdk, "Client" | "readDevelopmentKey"> {
  FileStore: new (path: string) => { close(): Promise<void> };
}

const sdkPath = resolve(process.argv[2] ?? "");
const sdk = (await import(sdkPath)) as StoreSdk;
const cluster = new Cluster();
await cluster.start("--account-mode", "legacy");
try {
  const path = join(cluster.rootDirectory, "old-store");
  const store = new sdk.FileStore(path);
  const client = await sdk.Client.fromGenesisFile(cluster.genesisPath, { urls: cluster.listUrls() });
  const key = await sdk.readDevelopmentKey(cluster.walletSeedPath, fixtureAccount);
  const fixture: StoreFixture = {
    chainId: client.chainId,
    entries: {},
    finalTransactions: [],
    delayedTransactions: [],
  };
  for (const name of ["paid", "failed", "unsent", "delayed", "last"] as const) {
    const sign: Sdk.Signer["sign"] = (message, transaction) => {
      if (name === "delayed") fixture.delayedTransactions.push(transaction);
      if (name === "unsent" || name === "delayed") throw new Error("interrupted");
      fixture.finalTransactions.push(transaction);
      return key.sign(message, transaction);
    };
    const options = { account: fixtureAccount, signer: { ...key, sign }, store };
    await client.createWallet(options).payBatch(createFixtureRequests(name));
  }
  await store.close();
  const database = openDatabase(path);
  for (const entryKey of [...database.getKeys()]) {
    fixture.entries[entryKey.replace(client.chainId, chainIdPlaceholder)] = database.get(entryKey);
  }
  console.log(JSON.stringify(fixture));
} finally {
  await cluster.stop();
}
