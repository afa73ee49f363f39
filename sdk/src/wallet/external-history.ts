import { LedgerError, VerificationError } from "../errors.js";
import { encodeOperation, getLastNonce, type Operation } from "../format/ledger.js";
import { type Session, statusRowCountMax } from "../session.js";
import type { FinalAccount, FinalOutcome } from "../verification/proofs.js";
import type { Intent } from "./intent.js";
import { fetchUsedRanges, getMaximum, hasUsedNonceFrom, subtractRanges, type UsedRange } from "./nonce-gaps.js";
import type { PaymentStore, StoreWithNextNonce } from "./store.js";
import type { Submitter } from "./submitter.js";

/** A final transaction of the wallet whose nonce the store did not reserve for it. */
export interface ExternalTransaction {
  nonce: bigint;
  /** In hexadecimal. */
  operation: string;
}

export interface WalletDependencies {
  session: Session;
  submitter: Submitter;
  store: StoreWithNextNonce;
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
  /** What `synchronizeStore` last imported, which `importRange` need not read again. */
  #importedRanges: UsedRange[] = [];

  constructor(private readonly dependencies: WalletDependencies) {
    this.#indexId = `${dependencies.walletId}/external`;
  }

  /**
   * Indexes the used nonces from the store's next one on. Returns the nonce above all used ones. Another store pays only
   * after every nonce of this store up to `lastOwnedNonce` is used, so below it one status request detects that.
   */
  async synchronizeStore(lastOwnedNonce = -1n): Promise<bigint> {
    const { firstNonce } = this.dependencies;
    for (let count = 0; count < refreshCountMax; count++) {
      if (!(await this.#refreshAfterExternalTransaction(lastOwnedNonce))) break;
    }

    const usedRanges = await this.#getUsedRanges();
    const end = getRangesEnd(usedRanges);
    // Read after the ranges, so that no used nonce from here on is that of another worker of this store.
    const first = getMaximum(await this.#readNextNonce(), firstNonce);
    if (first >= end) return end;
    const { store, walletId } = this.dependencies;
    const ranges = usedRanges.flatMap((range) => subtractRanges(range, [{ first: 0n, last: first - 1n }]));
    await this.#importRanges(ranges, (nextNonce) => store.reserveNonces(walletId, [], nextNonce));
    this.#importedRanges = ranges;
    return end;
  }

  /** Indexes a range whose nonces are all used, even below the store's next nonce. */
  async importRange({ first, last }: UsedRange): Promise<void> {
    const range = { first: getMaximum(first, this.dependencies.firstNonce), last };
    await this.#importRanges(subtractRanges(range, this.#importedRanges));
  }

  async addOutcomes(outcomes: readonly FinalOutcome[]): Promise<void> {
    const entries = outcomes.flatMap(({ outcome, transaction: { nonce, operation } }) => {
      if (!("reference" in operation) && operation.kind !== "open_account") return [];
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
  async #refreshAfterExternalTransaction(lastOwnedNonce: bigint): Promise<boolean> {
    const { session, submitter, accountId } = this.dependencies;
    const cachedAccount = submitter.getAccount();
    const knownEnd = getRangesEnd(await this.#getUsedRanges());
    const readFirstUnknownNonce = async () => getMaximum(knownEnd, await this.#readNextNonce());
    const isExternal = await session.runQuery(async (producer) => {
      const firstNonce = await readFirstUnknownNonce();
      // Neither costs a pairing. The report shows nonces above a gap, but its pending state omits some in a large tree.
      const [[row], report] = await Promise.all([
        session.fetchStatuses(producer, [{ sender: accountId, nonce: String(firstNonce) }]),
        firstNonce > lastOwnedNonce ? session.fetchAccountReport(producer, accountId, firstNonce) : undefined,
      ]);
      // Another worker of this store may have reserved and sent nonces during the requests.
      const nonce = await readFirstUnknownNonce();
      const status = nonce === firstNonce ? row?.status : "unknown";
      if (status === "final" || (report && hasUsedNonceFrom(report.account_proof.proof.account, nonce))) return true;
      if (status === "unknown" && !(report && hasUsedNonceFrom(report.pending, nonce))) return false;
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

  async #importRanges(ranges: UsedRange[], saveProgress?: (nextNonce: bigint) => Promise<unknown>): Promise<void> {
    let nextNonce = ranges[0]?.first ?? 0n;
    const page: bigint[] = [];
    const flushPage = async () => {
      nextNonce = await this.#importPage(page.splice(0));
      await saveProgress?.(nextNonce);
    };
    this.#importingRange = { first: nextNonce, end: getRangesEnd(ranges) };
    try {
      for (const { first, last } of ranges) {
        for (nextNonce = getMaximum(nextNonce, first); nextNonce <= last;) {
          if (page.push(nextNonce++) === statusRowCountMax) await flushPage();
        }
      }
      if (page.length > 0) await flushPage();
    } finally {
      this.#importingRange = undefined;
    }
  }

  /** Returns the nonce after the page's last transaction, which may have cancelled a wide range. */
  async #importPage(nonces: bigint[]): Promise<bigint> {
    const { session, accountId } = this.dependencies;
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
    return BigInt(getLastNonce((outcomes.at(-1) as FinalOutcome).transaction)) + 1n;
  }
}

/** It is shorter than any indexed operation, so the two kinds of key never collide. */
function getReferenceKey(operation: Operation): string | undefined {
  return "reference" in operation ? operation.reference : undefined;
}

function getRangesEnd(ranges: UsedRange[]): bigint {
  return (ranges.at(-1)?.last ?? -1n) + 1n;
}
