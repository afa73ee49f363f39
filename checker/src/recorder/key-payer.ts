// A worker without state, which pays by idempotency key.
import { randomUUID } from "node:crypto";
import type { Hex, Operation, PaymentAttempt, Transaction, TransactionResponse } from "../format/api.js";
import { derivePaymentId } from "../format/payment-id.js";
import {
  approveTransaction,
  cosignTransaction,
  type KeyPair,
  type UnsignedTransaction,
} from "../format/transaction.js";
import type { Random } from "../support/random.js";
import { sleep } from "../support/time.js";
import type { PaymentLookup, RecordingClient } from "./recording-client.js";
import { DISTANT_EXPIRY_HEIGHT, type Wallet } from "./wallets.js";

/** Without `key`, a sender uses `fields` or its next nonce, and a cosigner uses nothing. */
export interface Signer {
  wallet: Wallet;
  key?: string;
  attempt?: number;
}

export interface KeyedPayment extends Signer {
  operation: Operation;
  cosigners?: Signer[];
  /** Signers of the wallet. Not with `cosigners`. */
  approvers?: KeyPair[];
  fields?: Partial<UnsignedTransaction>;
}

const SUBMISSION_COUNT_MAX = 12;

export class KeyPayer {
  /** One for each key of each signed transaction. */
  readonly lookups: PaymentLookup[] = [];
  private keyCount = 0;

  constructor(
    readonly client: RecordingClient,
    private readonly random: Random,
  ) {}

  /** Returns a new key. Consecutive ones share entries of the id trie, and the others split its leaves. */
  createKey(): string {
    const number = this.keyCount++;
    const timeDigits = Date.now().toString(16).padStart(12, "0");
    return this.random.drawElement([
      `invoice-${number}`,
      `invoice-${number}`,
      `Gehälter 1+1&2/${String(number).padStart(8, "0")}`,
      randomUUID().toUpperCase(),
      `order-${timeDigits.slice(0, 8)}-${timeDigits.slice(8)}-7${randomUUID().slice(15)}`,
    ]);
  }

  deriveId({ id }: Wallet, key: string): Hex {
    return derivePaymentId(this.client.chain.chainId, id, key);
  }

  /** Each call gives other bytes, as another worker's signature does. */
  sign(payment: KeyedPayment): Transaction {
    const { client } = this;
    const { wallet, operation, cosigners = [], approvers = [], fields } = payment;
    const attempt = fields?.payment ?? this.createAttempt(payment);
    const unsigned = client.applyFormat({
      format: 2,
      sender: wallet.id,
      ...(attempt ? { payment: attempt } : { nonce: String(wallet.nextNonce++) }),
      expiry_height: String(Number(DISTANT_EXPIRY_HEIGHT) + this.random.drawInteger(0, 1_000_000)),
      operation,
      ...fields,
    });
    const parties = cosigners.map((each) => ({
      accountId: each.wallet.id,
      key: each.wallet.key,
      payment: this.createAttempt(each),
    }));
    const transaction = client.sign(
      wallet.key,
      cosignTransaction(
        client.chain,
        approveTransaction(client.chain, unsigned, approvers),
        wallet.key.publicKey,
        parties,
      ),
    );
    for (const signer of [payment, ...cosigners])
      if (signer.key !== undefined && !fields?.payment)
        this.lookups.push({ account_id: signer.wallet.id, key: signer.key, transaction });
    return transaction;
  }

  /**
   * Submits at random holders until there is a receipt, and returns that response. It signs again in a new generation. It
   * returns undefined after any other refusal by the rules, after SUBMISSION_COUNT_MAX submissions, or if `signal` is aborted.
   */
  async pay(payment: KeyedPayment, signal?: AbortSignal): Promise<TransactionResponse | undefined> {
    const { client, random } = this;
    let transaction = this.sign(payment);
    for (let count = 1; count <= SUBMISSION_COUNT_MAX && !signal?.aborted; count++) {
      const holder = random.drawElement(client.holders);
      const { status, body } = await client.submit(holder, transaction, random.drawBoolean(70) ? "final" : "pending");
      const response = body as TransactionResponse;
      if (response.receipt) return response;
      if (response.code === "wrong_generation" && !payment.fields?.generation) {
        await client.fetchRegistry(holder);
        transaction = this.sign(payment);
      } else if (status === 422) return undefined;
      if (random.drawBoolean(30)) await client.lookUp(random.drawElement(client.holders), transaction);
      await sleep(random.drawInteger(0, 200 * count));
    }
    return undefined;
  }

  /** Sends `payments` concurrently, in random order. */
  race(payments: KeyedPayment[], signal: AbortSignal): Promise<(TransactionResponse | undefined)[]> {
    return Promise.all(this.random.drawSample(payments, payments.length).map((payment) => this.pay(payment, signal)));
  }

  /** Looks up some of `lookups` at one holder, alone or in a batch, with or without the operation and a proof. */
  lookUpSample(lookups: PaymentLookup[]): Promise<unknown> {
    const { client, random } = this;
    const rows = random
      .drawSample(lookups, random.drawElement([1, 1, 8]))
      .map((lookup) => (random.drawBoolean(50) ? lookup : { ...lookup, transaction: undefined }));
    return client.lookUpPayments(random.drawElement(client.holders), rows, random.drawBoolean(50));
  }

  private createAttempt({ wallet, key, attempt = 0 }: Signer): PaymentAttempt | undefined {
    return key === undefined ? undefined : { id: this.deriveId(wallet, key), attempt };
  }
}
