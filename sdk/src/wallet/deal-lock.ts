// No statement lists a transaction in flight, so the keys of one store agree in the store on which may send a deal.

import { LedgerError } from "../errors.js";
import { hashBytes } from "../format/hash.js";
import type { Transaction } from "../format/transaction.js";
import type { Session } from "../session.js";
import { isOwnDeal } from "./deal-search.js";
import { getOperationKey } from "./external-index.js";
import type { Intent } from "./intent.js";
import { insertRecords } from "./store-records.js";
import type { StoreView } from "./store-view.js";
import type { Reservation } from "./store.js";

/**
 * Binds the deal of `intent` to the nonce of `transaction`. Returns `possible_duplicate` while it is bound to another
 * nonce, until a verified receipt shows that this did not apply it.
 */
export async function lockDeal(
  session: Session,
  view: StoreView,
  { idempotencyKey, operation, allowDuplicate, cosigners = [] }: Intent,
  { sender, nonce }: Transaction,
): Promise<LedgerError | undefined> {
  if (!isOwnDeal(operation, cosigners.length) || allowDuplicate === true) return undefined;
  const operationKey = getOperationKey(operation);
  const keyPrefix = `deal/${hashBytes("deal", Buffer.from(operationKey, "hex"))}`;
  for (let attempt = 0; ; attempt++) {
    const [record] = await insertRecords(view, [
      [`${keyPrefix}/${attempt}`, BigInt(nonce).toString(16).padStart(16, "0")],
    ]);
    const boundNonce = BigInt(`0x${(record as Reservation).operation}`);
    if (boundNonce === BigInt(nonce)) return undefined;
    const status = await session.fetchStatus(sender, boundNonce);
    const isReleased =
      status.status === "final" &&
      (status.outcome !== "applied" || getOperationKey(status.transaction.operation) !== operationKey);
    if (isReleased) continue;
    return new LedgerError(
      "possible_duplicate",
      `another key has sent the operation and reference of ${JSON.stringify(idempotencyKey)}, with nonce ${boundNonce} ` +
        `of account ${sender}. Repeat that key to get its outcome. Only if both are intended, call again with this key ` +
        `and allowDuplicate: true`,
    );
  }
}
