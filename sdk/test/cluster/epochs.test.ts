import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { genesisCodec, hashHeader } from "../../src/format/chain.js";
import { encodeValue, parseFile } from "../../src/format/codec.js";
import { hashForSigning } from "../../src/format/hash.js";
import { membershipDeltaCodec } from "../../src/format/membership.js";
import {
  FileStore,
  getSigningMessage,
  readDevelopmentKey,
  readKeyFile,
  type UnsignedTransaction,
  Verifier,
} from "../../src/index.js";
import { Cluster, waitUntil } from "../support/cluster.js";

const formatHex = (bytes: Uint8Array) => Buffer.from(bytes).toString("hex");

/** Submits, with nonce 0 of account 9, the change that removes the last validator. */
async function removeValidator(cluster: Cluster, chainId: string) {
  const { validators } = parseFile(genesisCodec, cluster.readFile("genesis.json"), "genesis").membership;
  const deltaJson = { epoch: "0", validators: [{ index: validators.length - 1 }], producers: [], provers: [] };
  const delta = membershipDeltaCodec.parse(deltaJson, "delta");
  const signer = await readDevelopmentKey(cluster.walletSeedPath, 9);
  const change = { delta, signatures: [{ key_index: 0, signature: "" }] };
  const transaction: UnsignedTransaction = {
    sender: 9,
    nonce: "0",
    expiry_height: "1000000",
    operation: { kind: "change_membership", change },
    public_key: formatHex(signer.publicKey),
  };
  const governanceKey = await readKeyFile(join(cluster.directory, "governance.key"));
  const claim = hashForSigning("governance", chainId, encodeValue(membershipDeltaCodec, delta));
  change.signatures = [{ key_index: 0, signature: formatHex(await governanceKey.sign(claim, transaction)) }];
  const signature = formatHex(await signer.sign(getSigningMessage(chainId, transaction), transaction));
  const response = await fetch(`${cluster.listUrls()[0]}/v1/transactions`, {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify({ ...transaction, signature }),
  });
  assert.ok(response.ok, await response.text());
}

void describe("a membership change", () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  test("is followed by a running client, by a saved receipt and from a checkpoint", async () => {
    const client = cluster.createClient();
    const wallet = await cluster.createWallet(1, client);
    const earlier = await wallet.pay({ idempotencyKey: "earlier", recipient: 2, amount: "1" });
    await removeValidator(cluster, client.chainId);
    await waitUntil(async () => (await client.getStatus({ sender: 9, nonce: 0n })).status === "final");
    const { receipt } = await wallet.pay({ idempotencyKey: "later", recipient: 2, amount: "1" });
    assert.equal(receipt.proof.finality.certificate.vote.epoch, "1");

    const genesis = cluster.readFile("genesis.json");
    assert.equal((await new Verifier({ genesis }).verifyReceipt(JSON.stringify(receipt))).outcome, "applied");
    const checkpoint = `1:${hashHeader(receipt.handovers?.[0]?.finality.headers[0] ?? assert.fail())}`;
    assert.equal((await cluster.createClient({ checkpoint }).getAccount(3)).balance, "1000000.00");
    await assert.rejects(new Verifier({ genesis, checkpoint }).verifyReceipt(earlier.receipt), {
      code: "before_checkpoint",
    });

    // The first store's claim precedes the checkpoint.
    const options = { store: new FileStore(join(cluster.rootDirectory, "new-store")), firstNonce: 2n };
    const successor = await cluster.createWallet(1, cluster.createClient({ checkpoint }), options);
    assert.equal(
      (await successor.pay({ idempotencyKey: "new", recipient: 2, amount: "1" })).transaction.nonce,
      "65536",
    );
  });
});
