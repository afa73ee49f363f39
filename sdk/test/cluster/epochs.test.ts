import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdirSync, symlinkSync } from "node:fs";
import { type AddressInfo, createServer } from "node:net";
import { dirname, join } from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { hashHeader } from "../../src/format/chain.js";
import { encodeValue, uint64 } from "../../src/format/codec.js";
import { hashBytes, hashForSigning } from "../../src/format/hash.js";
import { membershipDeltaCodec } from "../../src/format/membership.js";
import { readKeyFile, type UnsignedTransaction, Verifier } from "../../src/index.js";
import { Cluster, proofledgerPath, waitUntil } from "../support/cluster.js";
import { type Fault, type MockRequest, startFaultyUrls } from "../support/mock-producer.js";
import { getResultCode, readStream } from "../support/wallets.js";

/** Ends epoch 0 with nonce 0 of account 9. `aggregators` are further updates. */
async function removeValidator(cluster: Cluster, index: number, aggregators: unknown[] = []) {
  const delta = membershipDeltaCodec.parse(
    { epoch: "0", validators: [{ index }], producers: [], provers: [], aggregators },
    "delta",
  );
  const governanceKey = await readKeyFile(join(cluster.directory, "governance.key"));
  let claim = hashForSigning("governance", cluster.createClient().chainId, encodeValue(membershipDeltaCodec, delta));
  const generation = (await cluster.createClient().getRegistry()).generations.at(-1)?.number;
  if (generation !== undefined)
    claim = Buffer.from(hashBytes("generation claim", Buffer.concat([encodeValue(uint64, generation), claim])), "hex");
  const signature = Buffer.from(await governanceKey.sign(claim, {} as UnsignedTransaction)).toString("hex");
  const operation = {
    kind: "change_membership" as const,
    change: { delta, signatures: [{ key_index: 0, signature }] },
  };
  assert.deepEqual(await cluster.sendTransactions(9, [{ nonce: 0n, operation }]), ["final"]);
}

void describe("a membership change", () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  test("is followed by a running client, by a saved receipt and from a checkpoint", async () => {
    const client = cluster.createClient();
    const wallet = await cluster.createWallet(1, client);
    const earlier = await wallet.pay({ idempotencyKey: "earlier", recipient: 2, amount: "1" });
    const listener = createServer((socket) => socket.destroy())
      .listen(0, "127.0.0.1")
      .unref();
    await once(listener, "listening");
    const address = `127.0.0.1:${(listener.address() as AddressInfo).port}`;
    // The base point of Ed25519.
    const aggregator = { identity_key: `58${"66".repeat(31)}`, failure_domain: 1, address };
    await removeValidator(cluster, 3, [{ index: 0, member: aggregator }]);
    const { receipt } = await wallet.pay({ idempotencyKey: "later", recipient: 2, amount: "1" });
    assert.equal(receipt.proof.finality.certificate.vote.epoch, "1");

    const genesis = cluster.readFile("genesis.json");
    assert.equal((await new Verifier({ genesis }).verifyReceipt(JSON.stringify(receipt))).outcome, "applied");
    const checkpoint = `1:${hashHeader(receipt.handovers?.[0]?.finality.headers[0] ?? assert.fail())}`;
    assert.equal((await cluster.createClient({ checkpoint }).getAccount(3)).balance, "1000000.00");
    await assert.rejects(new Verifier({ genesis, checkpoint }).verifyReceipt(earlier.receipt), {
      code: "before_checkpoint",
    });

    const successor = await cluster.createWallet(1, cluster.createClient({ checkpoint }));
    assert.equal((await successor.pay({ idempotencyKey: "new", recipient: 2, amount: "1" })).outcome, "applied");
    await assert.rejects(successor.pay({ idempotencyKey: "earlier", recipient: 2, amount: "1" }), {
      name: "UnresolvedError",
      code: "before_checkpoint",
    });
    assert.equal((await readStream(client, {})).length, 4);
  });
});

void describe("the activation of a release", () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  test("is followed by a running client and by a saved receipt", async () => {
    const release = "10.20";
    const directory = join(cluster.rootDirectory, release);
    mkdirSync(directory);
    for (const role of ["producer", "prover", "validator", "aggregator", "replica"])
      symlinkSync(join(dirname(proofledgerPath), "proofledger-next-release"), join(directory, `proofledger-${role}`));
    await cluster.runCommand("cluster", "install", release, directory);
    const wallet = await cluster.createWallet(1);
    const request = { idempotencyKey: "earlier", recipient: 2, amount: "1" };
    const earlier = await wallet.pay(request);
    await waitUntil(async () => {
      const members =
        await cluster.fetchJson<Record<"validators" | "servers", { ready_releases: string[] }[]>>("/v1/members");
      return [...members.validators, ...members.servers].every((member) => member.ready_releases.includes(release));
    });
    const changeFile = join(cluster.rootDirectory, "change.json");
    await cluster.runCommand("membership", "draft", changeFile, "--activate-release", release);
    await cluster.runCommand("membership", "sign", changeFile, "--key-file", join(cluster.directory, "governance.key"));
    await cluster.runCommand("membership", "submit", changeFile, "--from", "9");

    assert.equal((await wallet.pay(request)).height, earlier.height);
    const { receipt } = await wallet.pay({ ...request, idempotencyKey: "later" });
    assert.equal(receipt.handovers?.[0]?.delta.release, release);
    const verifier = new Verifier({ genesis: cluster.readFile("genesis.json") });
    assert.equal((await verifier.verifyReceipt(JSON.stringify(receipt))).outcome, "applied");
  });
});

void describe("a membership change that a restore has lost", () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  test("stops the clients that have seen it, and its replay neither misleads a new one nor stops one with three URLs", async (context) => {
    const request = { idempotencyKey: "invoice", recipient: 2, amount: "1" };
    await cluster.createBackups();
    await removeValidator(cluster, 3);
    const wallets = [await cluster.createWallet(1), await cluster.createWallet(1)];
    for (const wallet of wallets) await wallet.pay(request);
    const responses = new Map<string, unknown>();
    for (const path of ["/v1/registry", "/v1/accounts/1", "/v1/handovers?first_epoch=0"])
      responses.set(path, await cluster.fetchJson(path));
    const payments = [{ account_id: 1, key: request.idempotencyKey }];
    responses.set(
      "/v1/payments/status?proof=true",
      await cluster.fetchJson("/v1/payments/status?proof=true", { payments }),
    );
    const replayResponse = ({ path }: MockRequest) => responses.get(path.replace(/\?known_block=.*/, ""));
    await cluster.restoreBackups();

    // The restored chain is first in the earlier epoch, and then in another one of the same number.
    for (const [index, wallet] of wallets.entries()) {
      if (index === 1) await removeValidator(cluster, 2);
      await (await cluster.createWallet(5)).pay({ ...request, idempotencyKey: `other-${index}` });
      assert.equal(await getResultCode(wallet.pay({ ...request, idempotencyKey: "new" })), "chain_mismatch");
      assert.equal(await getResultCode((await cluster.createWallet(1)).getStatus(request.idempotencyKey)), "unknown");
      const fetchStatus = async (fault: Partial<Fault>) => {
        const urls = await startFaultyUrls(context, cluster.listUrls()[0], {
          respond: replayResponse,
          beforeHonestRequest: () => sleep(200),
          ...fault,
        });
        const client = cluster.createClient({ urls });
        return getResultCode(client.getStatus({ sender: 1, idempotencyKey: request.idempotencyKey }));
      };
      // Nothing tells which of two URLs has the hand-overs of the running chain.
      assert.equal(await fetchStatus({ urlCount: 2 }), "chain_mismatch");
      assert.equal(await fetchStatus({ urlCount: 3 }), "unknown");
      // This URL gives a current head, and replays the hand-over with the next answer.
      let hasReplayed = false;
      const isAffected = ({ path }: MockRequest) =>
        (hasReplayed ||= path.startsWith("/v1/payments")) && !path.startsWith("/v1/registry");
      assert.equal(await fetchStatus({ urlCount: 3, isAffected }), "unknown");
    }
  });
});
