import { LedgerError } from "../errors.js";
import type { Operation } from "../format/ledger.js";
import { streamOutcomes } from "../history.js";
import type { NonceKey, Session } from "../session.js";
import { Batcher } from "./batcher.js";
import { getOperationKey } from "./external-index.js";
import type { Intent } from "./intent.js";
import type { StoreView } from "./store-view.js";

interface StatementIndex {
  accountId: number;
  view: StoreView;
  /** Never above `view.anchor`, because the view does not detect the loss of a higher block. */
  cursor?: string;
  /** By `getOperationKey`, the applied operations that a request of this wallet must not repeat. */
  deals: Map<string, NonceKey>;
}

/**
 * A deal is a cosigned operation with the caller's reference. Another wallet can send it too, with a nonce that no import
 * reads, and so can another key of this store, so this searches a party's statement. The entries have no proof; a false
 * one can only cause a refusal.
 */
export class DealSearch {
  /** By account id. A new view may be of another chain. */
  readonly #indexes = new WeakMap<StoreView, Map<number, StatementIndex>>();
  readonly #finalityBatcher = new Batcher(
    { batchSizeMax: 16_384, activeBatchCountMax: 1, delayPerActiveBatchMs: 0 },
    (calls: undefined[]) => this.#waitForExecutedBlocks().then(() => calls),
  );
  readonly #updateBatcher = new Batcher(
    { batchSizeMax: 16_384, activeBatchCountMax: 1, delayPerActiveBatchMs: 0 },
    async (indexes: StatementIndex[]) => {
      const isReadable = new Map<StatementIndex, boolean>();
      for (const index of new Set(indexes)) isReadable.set(index, await this.#updateIndex(index));
      return indexes.map((index) => isReadable.get(index));
    },
  );

  constructor(
    private readonly session: Session,
    private readonly accountId: number,
  ) {}

  /** Returns `possible_duplicate` if `intent` is a deal that any wallet has applied, also in a pending block. */
  async findDuplicate(view: StoreView, intent: Intent): Promise<LedgerError | undefined> {
    const { idempotencyKey, operation, keyTag, allowDuplicate, cosigners } = intent;
    // `cosigners` is empty if only this wallet is debited. It may have cosigned the same deal for another sender.
    if (cosigners === undefined || keyTag === undefined || allowDuplicate === true) return undefined;
    await this.#finalityBatcher.processItem(undefined);
    const index = await this.#readStatement(view, operation);
    const deal = index?.deals.get(getOperationKey(operation));
    if (deal === undefined) return undefined;
    return new LedgerError(
      "possible_duplicate",
      `account ${deal.sender} has applied the operation and reference of ${JSON.stringify(idempotencyKey)}, with nonce ` +
        `${deal.nonce}. Only if both are intended, call again with this key and allowDuplicate: true`,
    );
  }

  /**
   * Returns once the blocks that were executed at the call are final, since a statement lists no others. The lowest
   * claimed height counts, so neither one producer nor a dropped block prolongs the wait.
   */
  async #waitForExecutedBlocks(): Promise<void> {
    const { session } = this;
    const retryState = session.pool.createRetryState(session.timeouts.timeoutMs);
    for (let executedHeight = Infinity; ;) {
      const { account, pendingStates } = await session.fetchRecentAccount(this.accountId);
      executedHeight = Math.min(executedHeight, ...pendingStates.map(({ height }) => height));
      if (account.height >= executedHeight) return;
      await retryState.waitBeforeRetry(
        new Error(`block ${executedHeight}, which may have this deal, is not final yet`),
      );
    }
  }

  /** Returns the current index of the first party that the token covers, or else of this wallet. */
  async #readStatement(view: StoreView, operation: Operation): Promise<StatementIndex | undefined> {
    const partyIds = listParties(operation);
    for (const accountId of partyIds.includes(this.accountId) ? [this.accountId] : [...partyIds, this.accountId]) {
      const index = this.#getIndex(view, accountId);
      if (await this.#updateBatcher.processItem(index)) return index;
    }
    return undefined;
  }

  #getIndex(view: StoreView, accountId: number): StatementIndex {
    const indexes = this.#indexes.get(view) ?? new Map<number, StatementIndex>();
    const index = indexes.get(accountId) ?? { accountId, view, deals: new Map() };
    this.#indexes.set(view, indexes.set(accountId, index));
    return index;
  }

  /** Returns false if the token does not cover the account. */
  async #updateIndex(index: StatementIndex): Promise<boolean> {
    const anchorHeight = index.view.anchor?.height ?? 0n;
    const options = { account: index.accountId, cursor: index.cursor, follow: false, verify: false };
    try {
      for await (const { sender, nonce, operation, outcome, height, cursor } of streamOutcomes(this.session, options)) {
        // An operation that this wallet sends twice without a cosigner is no deal.
        const isDeal = "cosignatures" in operation && (sender !== this.accountId || operation.cosignatures.length > 0);
        if (isDeal && outcome === "applied") index.deals.set(getOperationKey(operation), { sender, nonce });
        if (height <= anchorHeight) index.cursor = cursor;
      }
      return true;
    } catch (error) {
      // The token of a wallet that is no party need not cover one.
      if (!(error instanceof LedgerError) || error.code !== "forbidden" || index.accountId === this.accountId)
        throw error;
      return false;
    }
  }
}

/** Returns the accounts whose statements list `operation`, whichever wallet sends it. */
function listParties(operation: Operation): number[] {
  if (operation.kind === "redeem") return [operation.account_id];
  const legs = operation.kind === "atomic_transfer" ? operation.legs : [];
  return [...new Set([...legs.map(({ sender }) => sender), ...legs.map(({ recipient }) => recipient)])];
}
