import { hasErrorCode, LedgerError } from "../errors.js";
import type { AccountMode } from "../format/account.js";
import { defineResponse } from "../format/codec.js";
import { formatAddress } from "../format/text.js";
import { Deadline } from "../transport/deadline.js";
import { limitTime } from "../transport/retry.js";
import { type FinalAccount, findDecimalCount, getDecimalCount } from "../verification/proofs.js";
import { anyTimeMs } from "./chain-tracker.js";
import type { CallScope, Session } from "./session.js";

export interface WalletCurrency {
  code: string;
  decimalCount: number;
}

interface CachedAccount {
  currency: string;
  mode: AccountMode;
  hasNonces: boolean;
}

interface Entry {
  /** The account is at or above every block that was final at this time. */
  timeMs: number;
  account: Promise<CachedAccount>;
}

const entryCountMax = 10_000;

/** What never changes: an account's currency, and its mode once that is `ids`. Concurrent calls share a query. */
export class AccountCache {
  readonly #entries = new Map<number, Entry>();
  readonly #forbiddenIds = new Set<number>();

  constructor(private readonly session: Session) {}

  async fetchCurrency(scope: CallScope, accountId: number): Promise<WalletCurrency> {
    const { currency } = await this.#getAccount(scope, accountId, anyTimeMs);
    return { code: currency, decimalCount: getDecimalCount(this.session.chain, currency) };
  }

  /** Returns the currency of the first account that exists and that the token may read, or else that of `defaultCode`. */
  async findFirstCurrency(
    scope: CallScope,
    accountIds: number[],
    defaultCode?: string,
  ): Promise<WalletCurrency | undefined> {
    const lookup = this.#findReadableCurrency(scope, accountIds);
    if (typeof defaultCode !== "string") return lookup;
    // The ledger checks the signed currency too, so producers that disagree about the accounts must not block the call.
    const timeoutMs = 2 * this.session.pool.attemptTimeoutMs;
    const currency = await limitTime(lookup, timeoutMs, () => new Error(`no account within ${timeoutMs} ms`)).catch(
      () => undefined,
    );
    if (currency !== undefined) return currency;
    const { chain, tracker } = this.session;
    if (findDecimalCount(chain, defaultCode) === undefined) await tracker.fetchRegistry(scope);
    const decimalCount = findDecimalCount(chain, defaultCode);
    return decimalCount === undefined ? undefined : { code: defaultCode, decimalCount };
  }

  async fetchMode(scope: CallScope, accountId: number): Promise<AccountMode> {
    const { mode } = await this.#getAccount(scope, accountId, anyTimeMs);
    return mode === "ids" ? mode : (await this.#getAccount(scope, accountId, scope.startTimeMs)).mode;
  }

  /** Returns false if the account had used no nonce when `fetchMode` read it, so it has no transaction of format 1. */
  async fetchHasNonces(scope: CallScope, accountId: number): Promise<boolean> {
    return (await this.#getAccount(scope, accountId, anyTimeMs)).hasNonces;
  }

  /** Returns undefined if the account does not exist, or the token cannot read it. */
  async findMode(scope: CallScope, accountId: number): Promise<AccountMode | undefined> {
    const { pool } = this.session;
    const lookup = this.#readIfPermitted(accountId, () => this.fetchMode(scope, accountId));
    try {
      return await new Deadline(2 * pool.attemptTimeoutMs).limitPromise(lookup);
    } catch (error) {
      if (!hasErrorCode(error, "timeout")) throw error;
    }
    // The refusal of one producer stands if no other has proved the account by now.
    const request = { path: `/v1/accounts/${accountId}`, response: defineResponse({}) };
    const answers = await Promise.allSettled(pool.listProducers().map((producer) => producer.sendRequest(request)));
    const isForbidden =
      answers.every(({ status }) => status === "rejected") &&
      answers.some((answer) => answer.status === "rejected" && hasErrorCode(answer.reason, "forbidden"));
    return isForbidden ? undefined : lookup;
  }

  async #findReadableCurrency(scope: CallScope, accountIds: number[]): Promise<WalletCurrency | undefined> {
    for (const accountId of accountIds) {
      const currency = await this.#readIfPermitted(accountId, () => this.fetchCurrency(scope, accountId));
      if (currency !== undefined) return currency;
    }
    return undefined;
  }

  async #readIfPermitted<Value>(accountId: number, read: () => Promise<Value>): Promise<Value | undefined> {
    if (this.#forbiddenIds.has(accountId)) return undefined;
    try {
      return await read();
    } catch (error) {
      if (!hasErrorCode(error, "forbidden", "unknown_account")) throw error;
      if (this.#forbiddenIds.size >= entryCountMax) this.#forbiddenIds.clear();
      if (error.code === "forbidden") this.#forbiddenIds.add(accountId);
      return undefined;
    }
  }

  #getAccount(scope: CallScope, accountId: number, timeMs: number): Promise<CachedAccount> {
    const cached = this.#entries.get(accountId);
    if (cached !== undefined && cached.timeMs >= timeMs) return cached.account;
    if (this.#entries.size >= entryCountMax) this.#entries.clear();
    // The query can outlive the call that started it, so it has its own deadline.
    const queryScope = { deadlines: [new Deadline(this.session.timeoutMs), ...scope.deadlines] };
    const account = this.session.fetchAccount(queryScope, accountId, timeMs, true);
    const entry = { timeMs, account: account.then(selectCachedFields) };
    this.#entries.set(accountId, entry);
    entry.account.catch(() => {
      if (this.#entries.get(accountId) === entry) this.#entries.delete(accountId);
    });
    return entry.account;
  }
}

function selectCachedFields({ currency, mode, nextNonce, usedNonces, omittedNonces }: FinalAccount): CachedAccount {
  return { currency, mode, hasNonces: nextNonce > 0n || usedNonces.length + omittedNonces.length > 0 };
}

export function createImportError(accountId: number, mode: AccountMode): LedgerError {
  const command = `proofledger wallet import --wallet ${formatAddress(accountId)}`;
  const advice =
    mode === "importing"
      ? `its import is unfinished. Run \`${command}\` again`
      : `it may have paid idempotency keys with an earlier version. Stop that version's workers, and import its store ` +
        `with \`${command}\`. Only if no earlier key can ever be requested again, pass earlierKeys: "none"`;
  return new LedgerError("import_required", `account ${accountId} has the mode ${mode}, so ${advice}`);
}
