import { LedgerError } from "../errors.js";
import type { Session } from "../session.js";
import { findDecimalCount } from "../verification/proofs.js";
import type { FinalRegistry } from "../verification/registry.js";
import { Batcher } from "./batcher.js";
import { waitForExecutedBlocks } from "./pending-blocks.js";
import type { WalletCurrency } from "./requests.js";

const accountCountMax = 10_000;

/** The verified currencies of accounts, which never change. */
export class CurrencyCache {
  /** A value resolves to undefined if the token may not read the account. */
  readonly #codes = new Map<number, Promise<string | undefined>>();
  /** A call never joins a query in flight, whose registry may precede the call. */
  readonly #registryBatcher = new Batcher<number, FinalRegistry>(
    { batchSizeMax: Infinity, activeBatchCountMax: 1, delayPerActiveBatchMs: 0 },
    async (readableAccountIds) => {
      const registry = await this.#fetchRecentRegistry(readableAccountIds[0] as number);
      return readableAccountIds.map(() => registry);
    },
  );

  constructor(private readonly session: Session) {}

  /** Returns the currency of the first readable account, or else that of `defaultCode` if the registry has it. */
  async findCurrency(accountIds: number[], defaultCode?: string): Promise<WalletCurrency | undefined> {
    let code: string | undefined;
    for (const accountId of accountIds) code ??= await this.#getCode(accountId);
    code ??= defaultCode;
    if (code === undefined) return undefined;
    if (findDecimalCount(this.session.chain, code) === undefined) await this.session.fetchRegistry();
    const decimalCount = findDecimalCount(this.session.chain, code);
    return decimalCount === undefined ? undefined : { code, decimalCount };
  }

  /** Returns the currencies in which `issuerId` can change the supply of an account, or undefined if that is readable. */
  async listIssuableCodes(issuerId: number, accountId: number): Promise<string[] | undefined> {
    if ((await this.#getCode(accountId)) !== undefined) return undefined;
    const { roles } = await this.#registryBatcher.processItem(issuerId);
    return roles.flatMap(({ role, account_id, currency }) =>
      role === "issuer" && account_id === issuerId ? (currency ?? []) : [],
    );
  }

  /** Returns the currencies in which a leg between `accountIds` can apply, or undefined if one of them is readable. */
  async listLegCodes(senderId: number, accountIds: number[]): Promise<string[] | undefined> {
    if ((await this.findCurrency(accountIds)) !== undefined) return undefined;
    return (await this.#registryBatcher.processItem(senderId)).currencies.map(({ code }) => code);
  }

  async #fetchRecentRegistry(readableAccountId: number): Promise<FinalRegistry> {
    // This raises the registry's minimum height above each change that is pending, or that one producer's proof omits.
    await waitForExecutedBlocks(this.session, readableAccountId);
    return this.session.fetchRegistry();
  }

  #getCode(accountId: number): Promise<string | undefined> {
    if (this.#codes.size > accountCountMax) this.#codes.clear();
    const code = this.#codes.get(accountId) ?? this.#fetchCode(accountId);
    this.#codes.set(accountId, code);
    return code;
  }

  async #fetchCode(accountId: number): Promise<string | undefined> {
    try {
      return (await this.session.fetchAccount(accountId)).currency;
    } catch (error) {
      if (error instanceof LedgerError && error.code === "forbidden") return undefined;
      this.#codes.delete(accountId);
      throw error;
    }
  }
}
