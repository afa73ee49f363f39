import { LedgerError } from "../errors.js";
import { streamOutcomes } from "../history.js";
import type { NonceKey, Session } from "../session.js";
import { Batcher } from "./batcher.js";
import { getOperationKey } from "./external-index.js";
import type { Intent } from "./intent.js";
import type { StoreView } from "./store-view.js";

interface StatementIndex {
  accountId: number;
  cursor?: string;
  /** By `getOperationKey`, the applied deals that other wallets sent. */
  deals: Map<string, NonceKey>;
}

/**
 * A deal is a cosigned operation with the caller's reference. Another wallet can send it too, with a nonce that no import
 * reads, so this searches a party's statement. The entries have no proof; a false one can only cause a refusal.
 */
export class DealSearch {
  /** By account id. A new view may be of another chain. */
  readonly #indexes = new WeakMap<StoreView, Map<number, StatementIndex>>();
  readonly #updateBatcher = new Batcher(
    { batchSizeMax: 16_384, activeBatchCountMax: 1, delayPerActiveBatchMs: 0 },
    async (indexes: StatementIndex[]) => {
      for (const index of new Set(indexes)) await this.#updateIndex(index);
      return indexes;
    },
  );

  constructor(
    private readonly session: Session,
    private readonly accountId: number,
  ) {}

  /** Returns `possible_duplicate` if `intent` is a deal that another wallet has applied. */
  async findDuplicate(view: StoreView, intent: Intent): Promise<LedgerError | undefined> {
    const { idempotencyKey, operation, keyTag, allowDuplicate, cosigners } = intent;
    const [firstCosignerId] = cosigners?.[0] ?? [];
    if (firstCosignerId === undefined || keyTag === undefined || allowDuplicate === true) return undefined;
    const legs = operation.kind === "atomic_transfer" ? operation.legs : [];
    const isParty = legs.some(({ sender, recipient }) => sender === this.accountId || recipient === this.accountId);
    const index = this.#getIndex(view, isParty ? this.accountId : firstCosignerId);
    await this.#updateBatcher.processItem(index);
    const deal = index.deals.get(getOperationKey(operation));
    if (deal === undefined) return undefined;
    return new LedgerError(
      "possible_duplicate",
      `account ${deal.sender} has applied the operation and reference of ${JSON.stringify(idempotencyKey)}, with nonce ` +
        `${deal.nonce}. Only if both are intended, call again with this key and allowDuplicate: true`,
    );
  }

  #getIndex(view: StoreView, accountId: number): StatementIndex {
    const indexes = this.#indexes.get(view) ?? new Map<number, StatementIndex>();
    const index = indexes.get(accountId) ?? { accountId, deals: new Map() };
    this.#indexes.set(view, indexes.set(accountId, index));
    return index;
  }

  async #updateIndex(index: StatementIndex): Promise<void> {
    const options = { account: index.accountId, cursor: index.cursor, follow: false, verify: false };
    try {
      for await (const { sender, nonce, operation, outcome, cursor } of streamOutcomes(this.session, options)) {
        if (sender !== this.accountId && outcome === "applied" && "cosignatures" in operation)
          index.deals.set(getOperationKey(operation), { sender, nonce });
        index.cursor = cursor;
      }
    } catch (error) {
      // The token of a wallet that is no party need not cover one.
      if (!(error instanceof LedgerError) || error.code !== "forbidden" || index.accountId === this.accountId)
        throw error;
    }
  }
}
