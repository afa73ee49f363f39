import { LedgerError } from "../errors.js";
import type { Operation } from "../format/operation.js";
import { fetchStreamPage, type Position } from "../history.js";
import type { NonceKey, Session } from "../session.js";
import { PageLimit } from "../transport/page-limit.js";
import type { Producer } from "../transport/producer.js";
import { Batcher } from "./batcher.js";
import { getOperationKey } from "./external-index.js";
import type { Intent } from "./intent.js";
import { waitForExecutedBlocks } from "./pending-blocks.js";
import type { StoreView } from "./store-view.js";

interface StatementIndex {
  accountId: number;
  view: StoreView;
  /** That of `view.anchor` before the last search. The view does not detect the loss of a higher block. */
  anchorHeight: number;
  /** The height up to which a search is complete, at most `anchorHeight`. */
  searchedHeight: number;
  /** How far each producer has listed the statement. Its omissions must not advance another's position. */
  positions: Map<Producer, Position>;
  /** By `getOperationKey`, the first of the applied operations that a request of this wallet must not repeat. */
  deals: Map<string, NonceKey & { height: number }>;
}

/** A query quota counts each 100 requested rows of a page, even of an empty one. */
const initialRowCount = 99;
const rowCountMax = 10_000;

/**
 * A deal is a redemption or a cosigned atomic transfer with the caller's reference.
 *
 * Another wallet can send a deal too, with a nonce that no import reads, and so can another key of this store, so this
 * searches a party's statement. The entries have no proof: a false one can only cause a refusal, and an omitted one is
 * listed by the second producer.
 */
export class DealSearch {
  /** By account id. A new view may be of another chain. */
  readonly #indexes = new WeakMap<StoreView, Map<number, StatementIndex>>();
  readonly #finalityBatcher = new Batcher(
    { batchSizeMax: 16_384, activeBatchCountMax: 1, delayPerActiveBatchMs: 0 },
    (calls: undefined[]) => waitForExecutedBlocks(this.session, this.accountId).then(() => calls),
  );
  readonly #updateBatcher = new Batcher(
    { batchSizeMax: 16_384, activeBatchCountMax: 1, delayPerActiveBatchMs: 0 },
    async (indexes: StatementIndex[]) => {
      const isReadable = new Map<StatementIndex, boolean>();
      for (const index of new Set(indexes)) isReadable.set(index, await this.#updateIndex(index));
      return indexes.map((index) => isReadable.get(index));
    },
  );

  readonly #pageLimit: PageLimit;
  /** The producer whose statement awaits a second one. */
  #unconfirmedProducer: Producer | undefined;

  constructor(
    private readonly session: Session,
    private readonly accountId: number,
  ) {
    this.#pageLimit = new PageLimit(rowCountMax, session.timeouts.attemptTimeoutMs);
  }

  /** Returns the explanation of a timeout, if the search for `intent` is the cause. */
  createSearchError(intent: Intent): LedgerError | undefined {
    if (this.#unconfirmedProducer === undefined || !needsSearch(intent)) return undefined;
    return new LedgerError(
      "timeout",
      `only ${this.#unconfirmedProducer.url} has listed the statement that may have this deal. One producer could omit ` +
        `it, so a second of urls must answer`,
    );
  }

  /** Returns `possible_duplicate` if `intent` is a deal that any wallet has applied, also in a pending block, or may have. */
  async findDuplicate(view: StoreView, intent: Intent): Promise<LedgerError | undefined> {
    if (!needsSearch(intent)) return undefined;
    const { idempotencyKey, operation } = intent;
    await this.#finalityBatcher.processItem(undefined);
    const index = await this.#readStatement(view, operation);
    if (index === undefined) {
      return new LedgerError(
        "possible_duplicate",
        `the token covers none of the accounts ${listParties(operation).join(", ")}, so it is unknown whether another ` +
          `wallet has applied the operation and reference of ${JSON.stringify(idempotencyKey)}. Use a token that ` +
          `covers one. Only if no other wallet or key sends this deal, call again with this key and allowDuplicate: true`,
      );
    }
    const deal = index.deals.get(getOperationKey(operation));
    if (deal === undefined) return undefined;
    return new LedgerError(
      "possible_duplicate",
      `account ${deal.sender} has applied the operation and reference of ${JSON.stringify(idempotencyKey)}, with nonce ` +
        `${deal.nonce}. Only if both are intended, call again with this key and allowDuplicate: true`,
    );
  }

  /** Returns the current index of the first party that the token covers. */
  async #readStatement(view: StoreView, operation: Operation): Promise<StatementIndex | undefined> {
    const partyIds = listParties(operation);
    for (const accountId of partyIds.includes(this.accountId) ? [this.accountId] : partyIds) {
      const index = this.#getIndex(view, accountId);
      if (await this.#updateBatcher.processItem(index)) return index;
    }
    return undefined;
  }

  #getIndex(view: StoreView, accountId: number): StatementIndex {
    const indexes = this.#indexes.get(view) ?? new Map<number, StatementIndex>();
    const index = indexes.get(accountId) ?? {
      accountId,
      view,
      anchorHeight: 0,
      searchedHeight: 0,
      positions: new Map(),
      deals: new Map(),
    };
    this.#indexes.set(view, indexes.set(accountId, index));
    return index;
  }

  /** Returns false if the token does not cover the account. */
  async #updateIndex(index: StatementIndex): Promise<boolean> {
    const { session } = this;
    discardUnanchoredEntries(index);
    index.anchorHeight = Number(index.view.anchor?.height ?? 0);
    const lastHeight = session.verifiedHeight;
    const readEntries = (producer: Producer) => this.#readEntries(index, producer, lastHeight).then(() => producer);
    try {
      this.#unconfirmedProducer = await session.runQuery(readEntries);
      await session.pool.runOptionalQuery(session.timeouts.timeoutMs, readEntries, this.#unconfirmedProducer);
      index.searchedHeight = Math.min(index.anchorHeight, lastHeight);
      return true;
    } catch (error) {
      // The token of a wallet that is no party need not cover one.
      if (!(error instanceof LedgerError) || error.code !== "forbidden" || index.accountId === this.accountId)
        throw error;
      return false;
    } finally {
      this.#unconfirmedProducer = undefined;
    }
  }

  /** Adds the deals that `producer` lists up to `lastHeight`. After a failure, the next call resumes. */
  async #readEntries(index: StatementIndex, producer: Producer, lastHeight: number): Promise<void> {
    // A producer could return pages without end.
    const retryState = this.session.pool.createRetryState(this.session.timeouts.timeoutMs / 4);
    for (let rowCount = initialRowCount; ;) {
      const position = index.positions.get(producer);
      const start =
        position !== undefined && position.height > index.searchedHeight
          ? position
          : { height: index.searchedHeight + 1, index: 0 };
      const query = { account: index.accountId, verify: false, follow: false };
      const page = await this.#pageLimit.fetchPage((limit) =>
        fetchStreamPage(this.session, producer, start, { ...query, limit: Math.min(limit, rowCount) }),
      );
      for (const { sender, nonce, operation, outcome, height } of page.outcomes) {
        const isDeal =
          "cosignatures" in operation &&
          (sender !== this.accountId || isOwnDeal(operation, operation.cosignatures?.length ?? 0));
        if (!isDeal || outcome !== "applied" || nonce === undefined) continue;
        const key = getOperationKey(operation);
        if (height < (index.deals.get(key)?.height ?? Infinity)) index.deals.set(key, { sender, nonce, height });
      }
      index.positions.set(producer, page.nextPosition);
      if (page.nextPosition.height > lastHeight) return;
      if (page.isCaughtUp) throw new Error(`${producer.url} has not finalized block ${lastHeight}`);
      retryState.checkDeadline();
      rowCount = Math.max(4 * page.outcomes.length, initialRowCount);
    }
  }
}

/** An atomic transfer that debits only its sender is no deal, but a redemption from the issuer's own account is. */
export function isOwnDeal({ kind }: Operation, cosignerCount: number): boolean {
  return kind === "redeem" || cosignerCount > 0;
}

/** `cosigners` is empty if only this wallet is debited. It may have cosigned the same deal for another sender. */
function needsSearch({ keyTag, allowDuplicate, cosigners }: Intent): boolean {
  return cosigners !== undefined && keyTag !== undefined && allowDuplicate !== true;
}

/** A restore of the cluster may have lost them. */
function discardUnanchoredEntries({ anchorHeight, positions, deals }: StatementIndex): void {
  for (const [key, { height }] of deals) if (height > anchorHeight) deals.delete(key);
  for (const [producer, { height }] of positions)
    if (height > anchorHeight) positions.set(producer, { height: anchorHeight + 1, index: 0 });
}

/** Returns the accounts whose statements list `operation`, whichever wallet sends it. */
function listParties(operation: Operation): number[] {
  if (operation.kind === "redeem") return [operation.account_id];
  const legs = operation.kind === "atomic_transfer" ? operation.legs : [];
  return [...new Set([...legs.map(({ sender }) => sender), ...legs.map(({ recipient }) => recipient)])];
}
