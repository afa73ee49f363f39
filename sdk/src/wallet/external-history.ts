import { LedgerError, VerificationError } from "../errors.js";
import { encodeOperation, getLastNonce, type Operation } from "../format/ledger.js";
import { type Session, statusRowCountMax } from "../session.js";
import type { FinalAccount, FinalOutcome } from "../verification/proofs.js";
import type { Intent } from "./intent.js";
import { fetchUsedRanges, hasUsedNonceFrom, type UsedRange } from "./nonce-gaps.js";
import type { PaymentStore } from "./store.js";
import type { Submitter } from "./submitter.js";

/** A final transaction of the wallet whose nonce the store did not reserve for it. */
export interface ExternalTransaction {
  nonce: bigint;
  /** In hexadecimal. */
  operation: string;
}

interface Dependencies {
  session: Session;
  submitter: Submitter;
  store: Required<PaymentStore>;
  /** The same store, of which the index needs no next nonce. */
  indexStore: PaymentStore;
  accountId: number;
  walletId: string;
  firstNonce: bigint;
}

const nonceDigitCount = 16;
/** Bounds the wait for another tool that pays from the wallet without a pause. */
const refreshCountMax = 4;

/**
 * Indexes what the wallet has paid through other stores and tools, from verified receipts, so that a new, misplaced or
 * restored store does not pay a key again. The store's next nonce passes a used nonce only after it is indexed.
 *
 * The index is kept as the reservations of a second `walletId`, which are an insert-if-absent map.
 */
export class ExternalHistory {
  readonly #indexId: string;
  #cache: { account: FinalAccount; usedRanges: UsedRange[] } | undefined;
  #importingRange: { first: bigint; end: bigint } | undefined;

  constructor(private readonly dependencies: Dependencies) {
    this.#indexId = `${dependencies.walletId}/external`;
  }

  /** Indexes the used nonces from the store's next one on. Returns the nonce above all used ones. */
  async synchronizeStore(): Promise<bigint> {
    const { firstNonce } = this.dependencies;
    for (let count = 0; count < refreshCountMax; count++) {
      if (!(await this.#refreshAfterExternalTransaction())) break;
    }

    const usedRanges = await this.#getUsedRanges();
    const end = getRangesEnd(usedRanges);
    // Read after the ranges, so that no used nonce from here on is that of another worker of this store.
    const first = getMaximum(await this.#readNextNonce(), firstNonce);
    if (first >= end) return end;
    this.#importingRange = { first, end };
    try {
      await this.#importRanges(usedRanges, first);
    } finally {
      this.#importingRange = undefined;
    }
    return end;
  }

  async addOutcomes(outcomes: readonly FinalOutcome[]): Promise<void> {
    const entries = outcomes.flatMap(({ outcome, transaction: { nonce, operation } }) => {
      if (operation.kind !== "transfer" && operation.kind !== "open_account") return [];
      const encodedOperation = encodeOperation(operation);
      const value = BigInt(nonce).toString(16).padStart(nonceDigitCount, "0") + encodedOperation;
      const keys = [getReferenceKey(operation), outcome === "applied" ? encodedOperation : undefined];
      return keys.flatMap((key) => (key === undefined ? [] : { idempotencyKey: key, operation: value }));
    });
    if (entries.length > 0) await this.dependencies.indexStore.reserveNonces(this.#indexId, entries, 0n);
  }

  /** Finds the transaction with the hash of the key as its reference or, for a tagged intent, an equal applied one. */
  async findTransactions(intents: readonly Intent[]): Promise<(ExternalTransaction | undefined)[]> {
    const getKey = ({ operation, keyTag }: Intent) =>
      (keyTag === undefined ? getReferenceKey(operation) : undefined) ?? encodeOperation(operation);
    const entries = await this.#readEntries(intents.map(getKey));
    return intents.map(({ keyTag, allowDuplicate }, index) =>
      keyTag !== undefined && allowDuplicate === true ? undefined : entries[index],
    );
  }

  async findTransfer(reference: string): Promise<ExternalTransaction | undefined> {
    return (await this.#readEntries([reference]))[0];
  }

  /** Returns the explanation of a timeout, if an import is the cause. */
  createImportError(): LedgerError | undefined {
    if (this.#importingRange === undefined) return undefined;
    const { first, end } = this.#importingRange;
    return new LedgerError(
      "store_outdated",
      `account ${this.dependencies.accountId} used nonces from ${first} to ${end - 1n} without this store, and their ` +
        `receipts are not all read yet. Check that it is the wallet's store. If none of those payments can be ` +
        `requested again, create the wallet with firstNonce: ${end}n`,
    );
  }

  /** Returns true, once that is final, if a nonce above those of the store and of the cached account is used. */
  async #refreshAfterExternalTransaction(): Promise<boolean> {
    const { session, submitter, accountId } = this.dependencies;
    const cachedAccount = submitter.getAccount();
    const knownEnd = getRangesEnd(await this.#getUsedRanges());
    const readFirstUnknownNonce = async () => getMaximum(knownEnd, await this.#readNextNonce());
    const isExternal = await session.runQuery(async (producer) => {
      const firstNonce = await readFirstUnknownNonce();
      // Neither costs a pairing. The report shows nonces above a gap, but its pending state omits some in a large tree.
      const [[row], report] = await Promise.all([
        session.fetchStatuses(producer, [{ sender: accountId, nonce: String(firstNonce) }]),
        session.fetchAccountReport(producer, accountId, firstNonce),
      ]);
      // Another worker of this store may have reserved and sent nonces during the requests.
      const nonce = await readFirstUnknownNonce();
      const status = nonce === firstNonce ? row?.status : "unknown";
      if (status === "final" || hasUsedNonceFrom(report.account_proof.proof.account, nonce)) return true;
      if (status === "unknown" && !hasUsedNonceFrom(report.pending, nonce)) return false;
      const message = `account ${accountId} has a pending nonce of ${nonce} or above without this store`;
      throw new LedgerError("store_outdated", message);
    });
    if (isExternal) await submitter.refreshAccount(cachedAccount);
    return isExternal;
  }

  #readNextNonce(): Promise<bigint> {
    return this.dependencies.store.getNextNonce(this.dependencies.walletId);
  }

  /** Includes every nonce from the store's next one on that the submitter's cached account has used. */
  async #getUsedRanges(): Promise<UsedRange[]> {
    const { session, submitter } = this.dependencies;
    const account = await submitter.getAccount();
    if (this.#cache?.account !== account) {
      this.#cache = { account, usedRanges: await fetchUsedRanges(session, account, await this.#readNextNonce()) };
    }
    return this.#cache.usedRanges;
  }

  async #readEntries(keys: string[]): Promise<(ExternalTransaction | undefined)[]> {
    const entries = await this.dependencies.indexStore.findReservations(this.#indexId, keys);
    return entries.map(
      (entry) =>
        entry && {
          nonce: BigInt(`0x${entry.operation.slice(0, nonceDigitCount)}`),
          operation: entry.operation.slice(nonceDigitCount),
        },
    );
  }

  async #importRanges(usedRanges: UsedRange[], firstNonce: bigint): Promise<void> {
    let nextNonce = firstNonce;
    const page: bigint[] = [];
    for (const { first, last } of usedRanges) {
      for (nextNonce = getMaximum(nextNonce, first); nextNonce <= last;) {
        page.push(nextNonce++);
        if (page.length === statusRowCountMax) nextNonce = await this.#importPage(page.splice(0));
      }
    }
    if (page.length > 0) await this.#importPage(page);
  }

  /** Returns the nonce after the page's last transaction, which may have cancelled a wide range. */
  async #importPage(nonces: bigint[]): Promise<bigint> {
    const { session, store, accountId, walletId } = this.dependencies;
    const keys = nonces.map((nonce) => ({ sender: accountId, nonce: String(nonce) }));
    const outcomes = await session.runQuery(async (producer) => {
      const statuses = await session.fetchStatuses(producer, keys);
      if (statuses.every((status) => status.status === "final")) return statuses;
      throw new VerificationError(
        "response_invalid",
        `${producer.url} has no receipt for a used nonce of ${accountId}`,
      );
    });
    await this.addOutcomes(outcomes);
    const nextNonce = BigInt(getLastNonce((outcomes.at(-1) as FinalOutcome).transaction)) + 1n;
    await store.reserveNonces(walletId, [], nextNonce);
    return nextNonce;
  }
}

/** It is shorter than any indexed operation, so the two kinds of key never collide. */
function getReferenceKey(operation: Operation): string | undefined {
  return operation.kind === "transfer" ? operation.reference : undefined;
}

function getRangesEnd(ranges: UsedRange[]): bigint {
  return (ranges.at(-1)?.last ?? -1n) + 1n;
}

function getMaximum(left: bigint, right: bigint): bigint {
  return left > right ? left : right;
}
