import { randomInt } from "node:crypto";

import { LedgerError, toError } from "../errors.js";
import { mapCosignatures, type Operation } from "../format/operation.js";
import type { PaymentAttempt } from "../format/payment-id.js";
import { encodePublicKey } from "../format/public-key.js";
import {
  getApprovalMessage,
  getCosigningMessage,
  getSigningMessage,
  type Transaction,
  type UnsignedTransaction,
} from "../format/transaction.js";
import type { SigningTime } from "../session/chain-tracker.js";
import type { Session } from "../session/session.js";
import type { Signer } from "../signer.js";
import { Batcher } from "../transport/batcher.js";
import type { Deadline } from "../transport/deadline.js";
import { limitTime } from "../transport/retry.js";
import { getGenerationNumber } from "../verification/chain-head.js";
import type { CosigningParty, TransactionContent } from "./intent.js";

/** Ten minutes of blocks at the highest rate. */
const validityBlockCount = 12_000;
const validityMs = 600_000;
/** A random addition to the expiry time makes each signed transaction new, even if the client's clock is behind. */
const validityJitterMs = 65_536;

export interface SignedTransaction extends SigningTime {
  transaction: Transaction;
}

/** Builds an account's transactions for the current generation, and collects their signatures. */
export class TransactionSigner {
  readonly #publicKey: string;
  /** Only limits the concurrent calls of the signer. In a larger batch, a slow signature would delay the others. */
  readonly #batcher = new Batcher(
    { batchSizeMax: 1, activeBatchCountMax: 256, delayPerActiveBatchMs: 0, batchCountPerTurnMax: 64 },
    (transactions: UnsignedTransaction[]) =>
      Promise.all(
        transactions.map((transaction) =>
          this.#callSigner(
            "signer",
            this.signer,
            getSigningMessage(this.session.chain.chainId, transaction),
            transaction,
          ),
        ),
      ),
  );

  constructor(
    private readonly session: Session,
    private readonly accountId: number,
    private readonly signer: Signer,
    private readonly approvers: readonly Signer[],
  ) {
    this.#publicKey = encodePublicKey("signer.publicKey", signer.publicKey);
  }

  async signTransaction(
    payment: PaymentAttempt,
    { operation, cosigners = [] }: TransactionContent,
    deadline: Deadline,
  ): Promise<SignedTransaction> {
    const head = this.session.tracker.getHead();
    const signingTime = { timeMs: performance.now(), block: head.block };
    const timeMs = Math.max(Date.now(), Number(head.block.header.timestamp_ms));
    let fields: UnsignedTransaction = {
      format: 2,
      sender: this.accountId,
      generation: getGenerationNumber(head),
      payment,
      expiry_height: String(head.block.height + validityBlockCount),
      expiry_time_ms: String(timeMs + validityMs + randomInt(validityJitterMs)),
      operation: addCosigners(operation, cosigners),
      public_key: this.#publicKey,
    };
    const parties = [{ accountId: this.accountId, approvers: this.approvers }, ...cosigners];
    if (parties.some(({ approvers }) => approvers?.length)) fields = await this.#addApprovals(fields, parties);
    if (cosigners.length > 0) fields = await this.#addCosignatures(fields, cosigners);
    return { ...signingTime, transaction: { ...fields, signature: await this.#batcher.processItem(fields, deadline) } };
  }

  async #addApprovals(
    transaction: UnsignedTransaction,
    parties: Pick<CosigningParty, "accountId" | "approvers">[],
  ): Promise<UnsignedTransaction> {
    const approvals = await Promise.all(
      parties.flatMap(({ accountId, approvers = [] }) => {
        const message = getApprovalMessage(this.session.chain.chainId, transaction, accountId);
        return approvers.map(async (approver, index) => ({
          account_id: accountId,
          expiry_time_ms: transaction.expiry_time_ms ?? "0",
          public_key: encodePublicKey("publicKey", approver.publicKey),
          signature: await this.#callSigner(
            `account ${accountId}: approvers[${index}]`,
            approver,
            message,
            transaction,
          ),
        }));
      }),
    );
    approvals.sort(
      (left, right) => left.account_id - right.account_id || (left.public_key < right.public_key ? -1 : 1),
    );
    return { ...transaction, approvals };
  }

  /** Runs outside the batcher, so that a silent cosigner delays only its own transaction. */
  async #addCosignatures(transaction: UnsignedTransaction, cosigners: CosigningParty[]): Promise<UnsignedTransaction> {
    const signatures = await Promise.all(
      cosigners.map(({ accountId, signer }) => {
        const message = getCosigningMessage(this.session.chain.chainId, transaction, accountId);
        return this.#callSigner(`cosigner ${accountId}: signer`, signer, message, transaction);
      }),
    );
    const operation = mapCosignatures(transaction.operation, (cosignatures) =>
      cosignatures.map((cosignature, index) => ({ ...cosignature, signature: signatures[index] as string })),
    );
    return { ...transaction, operation };
  }

  async #callSigner(
    name: string,
    signer: Signer,
    message: Uint8Array,
    transaction: UnsignedTransaction,
  ): Promise<string> {
    const { timeoutMs } = this.session;
    try {
      const pendingSignature = Promise.resolve(signer.sign(message, transaction));
      const signature = await limitTime(
        pendingSignature,
        timeoutMs,
        () => new Error(`it did not return within ${timeoutMs} ms`),
      );
      if (!(signature instanceof Uint8Array) || signature.length !== 64) throw new Error("expected 64 bytes");
      return Buffer.from(signature).toString("hex");
    } catch (cause) {
      throw new LedgerError("signer_failed", `${name}.sign failed: ${toError(cause).message}`, { cause });
    }
  }
}

/** Every signature covers each cosigner's key and payment, so those are set first. */
function addCosigners(operation: Operation, cosigners: CosigningParty[]): Operation {
  if (cosigners.length === 0) return operation;
  const cosignatures = cosigners.map(({ accountId, payment, signer }) => ({
    account_id: accountId,
    payment,
    public_key: encodePublicKey("signer.publicKey", signer.publicKey),
    signature: "00".repeat(64),
  }));
  return { ...operation, cosignatures } as Operation;
}
