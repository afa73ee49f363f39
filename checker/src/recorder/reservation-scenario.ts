// The scenario of a reservation, whose resolutions race each other and its expiry.
import type { Operation, Reservation, Transaction } from "../format/api.js";
import { deriveResolutionId, RESOLUTION_KINDS } from "../format/reservation.js";
import { createKeyPair } from "../format/transaction.js";
import type { Random } from "../support/random.js";
import { sleep } from "../support/time.js";
import type { KeyedPayment, KeyPayer } from "./key-payer.js";
import type { RecordingClient } from "./recording-client.js";
import { DISTANT_EXPIRY_HEIGHT, drawReference, type Wallet } from "./wallets.js";

/** No account has this key. */
const EXPIRY_KEY = createKeyPair(new Uint8Array(32).fill(1));

/** Returns whether the known receipts show no open reservation that `transaction` would expire. */
export function isObsoleteExpiry(client: RecordingClient, transaction: Transaction): boolean {
  const { operation } = transaction;
  if (operation.kind !== "expire_reservation") return false;
  const { reservation } = operation;
  const findReceipt = (id: string) => client.findReceipt({ ...transaction, payment: { id, attempt: 0 } });
  const reserve = findReceipt(reservation.id);
  return (
    reserve?.proof.records[0]?.outcome !== "applied" ||
    RESOLUTION_KINDS.some((kind) => findReceipt(deriveResolutionId(reservation, kind)))
  );
}

export async function reserveAndResolve(
  sender: KeyPayer,
  wallets: Wallet[],
  random: Random,
  signal: AbortSignal,
): Promise<void> {
  const { client } = sender;
  const [payer, recipient, other] = random.drawSample(wallets, 3) as [Wallet, Wallet, Wallet];
  const resolver = random.drawElement([payer, recipient, other]);
  const key = sender.createKey();
  const amount = random.drawInteger(2, 150);
  const fields = {
    recipient: recipient.id,
    resolver: resolver.id,
    amount: String(amount),
    reference: drawReference(random),
    currency: payer.currency,
  };
  const reservation: Reservation = { id: sender.deriveId(payer, key), payer: payer.id, ...fields };
  // It has the id of the leader's expiry, so the sweep finds the receipt of either.
  const expiry = client.sign(EXPIRY_KEY, {
    format: 2,
    sender: payer.id,
    payment: { id: deriveResolutionId(reservation, "expire_reservation"), attempt: 0 },
    expiry_height: DISTANT_EXPIRY_HEIGHT,
    operation: { kind: "expire_reservation", reservation },
  });
  const validForMs = random.drawInteger(100, 2500);
  await sender.pay(
    { wallet: payer, key, operation: { kind: "reserve", ...fields, valid_for_ms: String(validForMs) } },
    signal,
  );
  await client.fetchAccount(random.drawElement(client.holders), payer.id);

  const createCapture = (fee: number | undefined, terms = reservation): KeyedPayment => {
    const legs =
      fee === undefined
        ? []
        : [{ sender: payer.id, recipient: other.id, amount: String(fee), currency: payer.currency }];
    const captured = String(random.drawElement([amount, random.drawInteger(1, amount), amount + 1]));
    const operation: Operation = {
      kind: "capture_reservation",
      reservation: terms,
      amount: captured,
      legs,
      cosignatures: [],
    };
    const cosigners = legs.length > 0 && resolver !== payer ? [{ wallet: payer }] : [];
    return { wallet: resolver, key: sender.createKey(), operation, cosigners };
  };
  const voiding: Operation = { kind: "void_reservation", reservation };
  const rivals: KeyedPayment[] = [
    createCapture(undefined),
    createCapture(random.drawInteger(1, 20)),
    createCapture(100_000_000),
    createCapture(undefined, { ...reservation, recipient: other.id }),
    { wallet: resolver, operation: voiding },
    { wallet: random.drawElement(wallets), key: sender.createKey(), operation: voiding },
  ];
  await sleep(random.drawInteger(0, validForMs));
  await Promise.all([
    sender.race(random.drawSample(rivals, random.drawInteger(0, 3)), signal),
    random.drawBoolean(30) && client.submit(random.drawElement(client.holders), expiry, "final"),
  ]);
  const lookups = RESOLUTION_KINDS.map((kind) => ({ account_id: payer.id, id: deriveResolutionId(reservation, kind) }));
  await client.lookUpPayments(random.drawElement(client.holders), lookups, true);
}
