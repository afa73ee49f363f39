import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import { deriveReference, type LedgerError, type PaymentStore, type ReservationRequest } from "../../src/index.js";
import { Cluster } from "../support/cluster.js";
import {
  assertPaidTotal,
  createDefaultStore,
  createHookedSigner,
  MemoryStore,
  type StoreTables,
} from "../support/wallets.js";

const createRequest = (idempotencyKey: string, reference?: string) => ({
  idempotencyKey,
  recipient: 1,
  minorUnits: 1n,
  reference,
});

/** Runs `action` after the wallet's last check of the store, and before the first commit that `isSelected` accepts. */
function interceptCommit(
  store: MemoryStore,
  isSelected: (requests: readonly ReservationRequest[]) => boolean,
  action: () => unknown,
): void {
  const commit: PaymentStore["reserveNonces"] = store.reserveNonces.bind(store);
  store.reserveNonces = async (walletId, requests, nonceMin) => {
    if (isSelected(requests)) {
      store.reserveNonces = commit;
      await action();
    }
    return commit(walletId, requests, nonceMin);
  };
}

// A database proxy holds a commit during a failover, and then applies it to a replica that lacks earlier ones.
function defineTests(createConnection: (tables?: StoreTables) => MemoryStore): void {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  async function createStore(account: number) {
    const store = createConnection();
    const wallet = await cluster.createWallet(account, undefined, { store });
    await wallet.pay(createRequest("first"));
    return { store, wallet, backup: store.createBackup() };
  }

  for (const [firstAccount, reference, hasFence] of [
    [100, undefined, false],
    [200, "rent", true],
  ] as const) {
    test(`repeats no payment with ${reference === undefined ? "the default" : "a custom"} reference, ${hasFence ? "with" : "without"} a fence in the backup`, async () => {
      for (let commitIndex = 0, isRestored = true; isRestored; commitIndex++) {
        const account = firstAccount + commitIndex;
        const { store } = await createStore(account);
        const secondStore = hasFence ? createConnection(store.tables) : store;
        await (await cluster.createWallet(account, undefined, { store: secondStore })).pay(createRequest("second"));
        const backup = store.createBackup();
        const signer = await createHookedSigner(cluster, account, () => assert.fail("crash"));
        await assert.rejects(
          (await cluster.createWallet(account, undefined, { store: createConnection(store.tables), signer })).pay(
            createRequest("delayed"),
          ),
        );
        const [reservation] = await store.findReservations(`${cluster.createClient().chainId}/${account}`, ["delayed"]);

        const workerStore = createConnection(store.tables);
        let commitCount = 0;
        isRestored = false;
        interceptCommit(
          workerStore,
          () => commitCount++ === commitIndex,
          () => {
            workerStore.restoreBackup(backup);
            workerStore.instanceId &&= "restored";
            isRestored = true;
          },
        );
        const wallet = await cluster.createWallet(account, undefined, { store: workerStore });
        for (const request of [
          createRequest("paid", reference),
          createRequest("paid", reference),
          createRequest("delayed"),
        ]) {
          await wallet.pay(request).catch((error: unknown) => {
            assert.equal((error as LedgerError).code, "possible_duplicate");
          });
        }
        const operation = {
          kind: "transfer" as const,
          recipient: 1,
          amount: "1",
          reference: deriveReference("delayed"),
        };
        await cluster.sendTransactions(account, [{ nonce: reservation?.nonce ?? assert.fail(), operation }]);
        await assertPaidTotal(wallet, 4n);
      }
    });
  }

  test("does not hide a payment that another worker made with the same reservation", async () => {
    const { store, wallet, backup } = await createStore(10);
    const otherWallet = await cluster.createWallet(10, undefined, { store: createConnection(store.tables) });
    await otherWallet.pay(createRequest("second"));
    let isRestored = false;
    // With `detectsRestores`, the first worker adopts the second one's window.
    await wallet.pay(createRequest("third"));
    interceptCommit(
      store,
      (requests) => requests.some(({ idempotencyKey }) => idempotencyKey.startsWith("nonce/")),
      async () => {
        await otherWallet.pay(createRequest("paid"));
        await cluster.waitForProducers();
        store.restoreBackup(backup);
        store.instanceId &&= "restored";
        isRestored = true;
      },
    );
    await wallet.pay(createRequest("paid"));
    assert.ok(isRestored);
    await assertPaidTotal(wallet, 4n);
  });
}

void describe("a commit that reaches a store after its restore", { concurrency: true }, () => {
  void describe("with detectsRestores", { concurrency: true }, () => {
    defineTests((tables) => new MemoryStore(tables));
  });
  void describe("without detectsRestores or instanceId", { concurrency: true }, () => {
    defineTests(createDefaultStore);
  });
});
