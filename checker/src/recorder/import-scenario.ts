// The life of a legacy wallet that imports its keys, as in docs/internals/ledger.md.
import { randomBytes } from "node:crypto";
import type { ImportedId, Operation, Transaction } from "../format/api.js";
import { createReservedId } from "../format/payment-id.js";
import { createKeyPair } from "../format/transaction.js";
import { createRange } from "../support/collections.js";
import type { Random } from "../support/random.js";
import { sleep } from "../support/time.js";
import type { KeyedPayment, KeyPayer } from "./key-payer.js";
import { createTransfer, type Registrar, type Wallet } from "./wallets.js";

const OPENING_BALANCE = "100";
/** The second exceeds the balance. */
const FORMAT_1_AMOUNTS = ["5", "500", "6", "7", "8"];
const RACING_PAYMENT_COUNT = 3;
const RACE_DELAY_MAX_MS = 60;

function createMaintenance(wallet: Wallet, idNumber: number, operation: Operation): KeyedPayment {
  return { wallet, operation, fields: { payment: { id: createReservedId(idNumber), attempt: 0 } } };
}

/** Its last payments in format 1 race `begin_import`. It ends early if a step gets no receipt. */
export async function importWallet(
  payer: KeyPayer,
  registrar: Registrar,
  treasury: Wallet,
  random: Random,
  signal: AbortSignal,
): Promise<void> {
  const { client } = payer;
  const submit = (transaction: Transaction) => client.submit(random.drawElement(client.holders), transaction, "final");
  const keyPair = createKeyPair(randomBytes(32));
  const opening = registrar.signOpening(keyPair, treasury.currency);
  await submit(opening);
  const id = client.findReceipt(opening)?.proof.records[0]?.opened_account;
  // A failed opening has the id 0.
  if (!id) return;
  const wallet: Wallet = { id, key: keyPair, currency: treasury.currency, nextNonce: 0 };
  await payer.pay({ wallet: treasury, operation: createTransfer(wallet, OPENING_BALANCE, random) }, signal);
  const payments = FORMAT_1_AMOUNTS.map((amount) => {
    const operation = createTransfer(treasury, amount, random);
    return {
      wallet,
      operation,
      key: payer.createKey(),
      original: payer.sign({ wallet, operation, fields: { format: undefined } }),
    };
  });
  await Promise.all(payments.slice(0, -RACING_PAYMENT_COUNT).map(({ original }) => submit(original)));
  await payer.race(random.drawSample(payments, 1), signal);
  const delayRandomly = () => sleep(random.drawInteger(0, RACE_DELAY_MAX_MS));
  const [hasBegun] = await Promise.all([
    delayRandomly().then(() => payer.pay(createMaintenance(wallet, 0, { kind: "begin_import" }), signal)),
    ...payments.slice(-RACING_PAYMENT_COUNT).map(({ original }) => delayRandomly().then(() => submit(original))),
  ]);
  if (!hasBegun) return;
  await Promise.all(payments.map(({ original }) => submit(original)));
  await client.fetchAccount(random.drawElement(client.holders), id);
  const ids = payments.flatMap(({ key, original }): ImportedId[] => {
    const record = client.findReceipt(original)?.proof.records[0];
    const use = record?.outcome === "applied" ? { sender: id, nonce: record.first_nonce } : undefined;
    return record ? [{ id: payer.deriveId(wallet, key), original: use }] : [];
  });
  // Two importers race, each with a reserved id of its own.
  await payer.race(
    createRange(2).map((index) => createMaintenance(wallet, 2 + index, { kind: "import_ids", ids })),
    signal,
  );
  await payer.pay(createMaintenance(wallet, 1, { kind: "enable_ids" }), signal);
  const correction = { ...random.drawElement(payments), operation: createTransfer(treasury, "1", random) };
  await payer.race([...payments, correction], signal);
  await payer.lookUpSample(payer.lookups.filter(({ account_id }) => account_id === id));
}
