import type { LedgerError } from "../errors.js";
import { createImportError } from "../session/account-cache.js";
import type { CallScope, Session } from "../session/session.js";
import { AttemptRunner } from "./attempt-runner.js";
import type { CosigningParty, Intent } from "./intent.js";
import { UnmatchedPayments } from "./unmatched-payments.js";

const accountCountMax = 1000;

/** Gives the key of each cosigner the checks of a sender's key, if the token can read its account. */
export class CosignerKeys {
  readonly #paymentsByAccount = new Map<number, UnmatchedPayments>();

  constructor(private readonly session: Session) {}

  /** Returns the refusal for the first cosigner whose key an earlier version may have used. */
  async findRefusal(scope: CallScope, intent: Intent): Promise<LedgerError | undefined> {
    const refusals = await Promise.all((intent.cosigners ?? []).map((party) => this.#checkKey(scope, intent, party)));
    return refusals.find((refusal) => refusal !== undefined);
  }

  async #checkKey(scope: CallScope, intent: Intent, party: CosigningParty): Promise<LedgerError | undefined> {
    const { accountId, idempotencyKey, payment } = party;
    const mode = await this.session.accounts.findMode(scope, accountId);
    if (mode === undefined) return undefined;
    // The import could finish before the transaction executes.
    if (mode !== "ids") return createImportError(accountId, mode);
    const result = this.#getPayments(party).findResult(scope, { ...intent, idempotencyKey }, payment.id, "cosigner");
    return result as Promise<LedgerError | undefined>;
  }

  #getPayments({ accountId, signer }: CosigningParty): UnmatchedPayments {
    const payments =
      this.#paymentsByAccount.get(accountId) ??
      new UnmatchedPayments(this.session, accountId, new AttemptRunner(this.session, accountId, signer));
    if (this.#paymentsByAccount.size >= accountCountMax) this.#paymentsByAccount.clear();
    this.#paymentsByAccount.set(accountId, payments);
    return payments;
  }
}
