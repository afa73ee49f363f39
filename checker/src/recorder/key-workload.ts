// The scenarios of payments with idempotency keys.
import type { Leg, Operation } from "../format/api.js";
import { createReservedId } from "../format/payment-id.js";
import { removeCurrencies, signTransaction } from "../format/transaction.js";
import type { WriteEvent } from "../history.js";
import { createRange } from "../support/collections.js";
import type { Random } from "../support/random.js";
import { controlWallet } from "./control-scenario.js";
import type { CurrencyWorkload } from "./currency-workload.js";
import { importWallet } from "./import-scenario.js";
import { type KeyedPayment, KeyPayer } from "./key-payer.js";
import { readStatement } from "./readers.js";
import type { RecordingClient } from "./recording-client.js";
import { reserveAndResolve } from "./reservation-scenario.js";
import type { WeightedScenario } from "./scenarios.js";
import { retryFailures } from "./sweep.js";
import { createTransfer, DISTANT_EXPIRY_HEIGHT, drawReference, type Registrar, type Wallet } from "./wallets.js";

const OVERDRAFT_AMOUNT = "100000000";
const RETRY_COUNT_MAX = 3;

export class KeyWorkload {
  private readonly payer: KeyPayer;
  /** The treasury's payments, each of which must be applied exactly once. */
  private readonly obligations: KeyedPayment[] = [];

  /** `treasury` never lacks funds. It and `wallets` have the mode `ids`. */
  constructor(
    private readonly client: RecordingClient,
    private readonly treasury: Wallet,
    private readonly wallets: Wallet[],
    private readonly registrar: Registrar,
    private readonly currencies: CurrencyWorkload,
    private readonly random: Random,
    private readonly writeEvent: WriteEvent,
  ) {
    this.payer = new KeyPayer(client, random);
  }

  listScenarios(signal: AbortSignal): WeightedScenario[] {
    const { client, payer, random } = this;
    return [
      [8, () => this.payObligation(signal)],
      [4, () => payer.race(this.drawRivals(this.drawPayment()), signal)],
      [5, () => this.retryAfterFailure(signal)],
      [3, () => this.payWithCommonCosigner(signal)],
      [2, () => this.cosignForCurrencyWallet(signal)],
      [6, () => reserveAndResolve(payer, this.wallets, random, signal)],
      [2, () => controlWallet(payer, this.registrar, this.treasury, this.drawWallet(), random, signal)],
      [2, () => this.payInBatch()],
      [3, () => this.payAfterSkippedTransaction(signal)],
      [1, () => payer.pay(this.drawFailingPayment(), signal)],
      [1, () => payer.pay({ wallet: this.drawWallet(), operation: this.drawTransfer() }, signal)],
      [1, () => this.payInFormat1()],
      [1, () => this.enableEntryCount(signal)],
      [Number(client.acceptsFormat1), () => importWallet(payer, this.registrar, this.treasury, random, signal)],
      [2, () => this.lookUpAfterReceipt(signal)],
      [
        8,
        () => payer.lookUpSample([...this.drawLookups(), { account_id: this.drawWallet().id, key: payer.createKey() }]),
      ],
      [
        2,
        () =>
          client.fetchAccount(
            random.drawElement(client.holders),
            random.drawElement([this.treasury, this.drawWallet()]).id,
          ),
      ],
      [1, () => readStatement(client, this.drawWallet().id, random)],
    ];
  }

  /** Delivers every obligation again, as an operator does after a restore. It does not consult earlier receipts. */
  async settleObligations(timeoutMs: number): Promise<void> {
    await retryFailures(
      this.obligations,
      timeoutMs,
      async (payment) => (await this.payer.pay(payment)) !== undefined,
      64,
    );
  }

  private drawWallet(): Wallet {
    return this.random.drawElement(this.wallets);
  }

  private drawLookups() {
    const { lookups } = this.payer;
    return this.random.drawSample(this.random.drawBoolean(50) ? lookups.slice(-30) : lookups, 7);
  }

  private drawTransfer(amount = String(this.random.drawInteger(1, 90))): Operation & { kind: "transfer" } {
    return createTransfer(this.drawWallet(), amount, this.random);
  }

  private drawPayment(wallet = this.drawWallet()): KeyedPayment {
    return { wallet, key: this.payer.createKey(), operation: this.drawTransfer() };
  }

  /** An account whose opening may be lost is a placeholder, or still exists. */
  private drawFailingPayment(): KeyedPayment {
    const transfer = this.drawTransfer();
    const operation = this.random.drawElement([
      this.drawTransfer(OVERDRAFT_AMOUNT),
      { ...transfer, currency: "XXX" },
      ...[...this.client.endangeredAccountIds].slice(-2).map((recipient) => ({ ...transfer, recipient })),
    ]);
    return { ...this.drawPayment(), operation };
  }

  /** Returns `payment` and others for its attempt: a duplicate, another operation, an abort or a cancellation. */
  private drawRivals(payment: KeyedPayment): KeyedPayment[] {
    const operations: Operation[] = [
      payment.operation,
      this.drawTransfer(),
      { kind: "abort_attempt" },
      { kind: "cancel_id" },
    ];
    const others = this.random.drawSample(operations, this.random.drawInteger(1, 2));
    return [payment, ...others.map((operation) => ({ ...payment, operation }))];
  }

  /** A queue delivers one message to several workers, and an earlier one again. */
  private payObligation(signal: AbortSignal): Promise<unknown> {
    const payment = { wallet: this.treasury, key: this.payer.createKey(), operation: this.drawTransfer() };
    this.writeEvent({ kind: "obligation", key: payment.key, reference: payment.operation.reference });
    this.obligations.push(payment);
    const deliveries = createRange(this.random.drawInteger(1, 3)).map(() => payment);
    return this.payer.race([...deliveries, this.random.drawElement(this.obligations)], signal);
  }

  /** After each failure, a retry races a correction, an abort or a cancellation, and a stale worker sends attempt 0. */
  private async retryAfterFailure(signal: AbortSignal): Promise<void> {
    const payment = this.drawFailingPayment();
    let response = await this.payer.pay(payment, signal);
    for (let count = 0; count < RETRY_COUNT_MAX && response?.state === "failed"; count++) {
      const retries = this.drawRivals({ ...payment, attempt: (response.attempt ?? 0) + 1 });
      response = (await this.payer.race([...retries, payment], signal)).at(-1);
    }
    await this.payer.pay(payment, signal);
  }

  private createExchange(first: Wallet, second: Wallet): Operation & { kind: "atomic_transfer" } {
    const createLeg = ({ id, currency }: Wallet, recipient: Wallet): Leg => ({
      sender: id,
      recipient: recipient.id,
      amount: String(this.random.drawInteger(1, 40)),
      currency,
    });
    const legs = [createLeg(first, second), createLeg(second, first)];
    return { kind: "atomic_transfer", legs, reference: drawReference(this.random), cosignatures: [] };
  }

  /** Two senders race with deals under one key of a cosigner, which is debited in one of them and may use the key itself. */
  private async payWithCommonCosigner(signal: AbortSignal): Promise<void> {
    const { payer, random } = this;
    const [first, second, wallet] = random.drawSample(this.wallets, 3) as [Wallet, Wallet, Wallet];
    const cosigner = { wallet, key: payer.createKey() };
    const operation = this.createExchange(first, wallet);
    const deal = { ...this.drawPayment(first), operation, cosigners: [cosigner] };
    const rivals: KeyedPayment[] = [
      { ...deal, operation: { ...operation, legs: [...operation.legs].reverse() } },
      {
        ...this.drawPayment(second),
        operation: this.createExchange(second, first),
        cosigners: [cosigner, { wallet: first }],
      },
      {
        ...cosigner,
        operation: random.drawElement<Operation>([
          this.drawTransfer(),
          { kind: "cancel_id" },
          { kind: "abort_attempt" },
        ]),
      },
      { ...cosigner, operation, cosigners: [{ wallet: first, key: deal.key }] },
    ];
    const responses = await payer.race([deal, ...random.drawSample(rivals, 2)], signal);
    if (responses.some((response) => response?.state === "failed"))
      await payer.pay({ ...deal, attempt: 1, cosigners: [{ ...cosigner, attempt: random.drawInteger(0, 1) }] }, signal);
    await payer.lookUpSample(payer.lookups.filter(({ key }) => key === cosigner.key));
  }

  /** The issuer uses nonces, and the cosigner's key makes it pay once. If it is a legacy wallet, it cannot use a key. */
  private cosignForCurrencyWallet(signal: AbortSignal): Promise<unknown> {
    const { payer, random } = this;
    const { issuer } = this.currencies;
    const wallet = this.drawWallet();
    const cosigners = [{ wallet, key: payer.createKey() }];
    const { recipient, ...fields } = this.drawTransfer();
    const payment = random.drawElement<KeyedPayment>([
      { wallet: issuer, operation: { ...fields, kind: "issue", recipient }, cosigners },
      { wallet: issuer, operation: { ...fields, kind: "redeem", account_id: wallet.id, cosignatures: [] }, cosigners },
      {
        wallet: issuer,
        operation: this.createExchange(issuer, wallet),
        cosigners: [{ wallet }],
        fields: { format: undefined },
      },
      {
        ...this.drawPayment(wallet),
        operation: this.createExchange(wallet, issuer),
        cosigners: [{ wallet: issuer, key: payer.createKey() }],
      },
    ]);
    return payer.race([payment, payment], signal);
  }

  /** Has new payments, rivals of one, a failure and an earlier obligation. The sweep resolves what it leaves open. */
  private payInBatch(): Promise<unknown> {
    const { client, random } = this;
    const payments = [
      ...this.drawRivals(this.drawPayment()),
      this.drawFailingPayment(),
      ...random.drawSample(this.obligations, 1),
    ];
    const rows = [
      ...payments.map((payment) => this.payer.sign(payment)),
      ...this.drawLookups().flatMap(({ transaction }) => transaction ?? []),
    ];
    return client.submitBatch(random.drawElement(client.holders), rows, random.drawBoolean(70) ? "final" : "pending");
  }

  /** A skipped transaction must not use its attempt. One expires near the time of the block that would execute it. */
  private async payAfterSkippedTransaction(signal: AbortSignal): Promise<void> {
    const { random } = this;
    const payment = this.drawPayment();
    const changes = random.drawElement<Partial<KeyedPayment>>([
      { attempt: 1 },
      { fields: { generation: "1" } },
      { fields: { expiry_time_ms: String(Date.now() + random.drawInteger(-50, 100)) } },
      { fields: { expiry_time_ms: String(Date.now() + random.drawInteger(-50, 100)) } },
      { fields: { payment: { id: createReservedId(random.drawInteger(0, 2)), attempt: 0 } } },
    ]);
    await this.payer.pay({ ...payment, ...changes }, signal);
    if (random.drawBoolean(75)) await this.payer.pay(payment, signal);
  }

  /** The other wallets of each workload never get a count. */
  private enableEntryCount(signal: AbortSignal): Promise<unknown> {
    const wallet = this.random.drawElement([...this.wallets.slice(2), ...this.currencies.wallets.slice(3, 6)]);
    return this.payer.pay({ wallet, operation: { kind: "enable_entry_count" } }, signal);
  }

  private payInFormat1(): Promise<unknown> {
    const { client } = this;
    const wallet = this.drawWallet();
    const fields = { sender: wallet.id, nonce: String(wallet.nextNonce++), expiry_height: DISTANT_EXPIRY_HEIGHT };
    const transaction = signTransaction(client.chain, wallet.key, {
      ...fields,
      operation: removeCurrencies(this.drawTransfer()),
    });
    return client.submit(this.random.drawElement(client.holders), client.registerTransaction(transaction), "final");
  }

  /** Directly after one holder's receipt, every holder gets a look-up, which must reflect it. */
  private async lookUpAfterReceipt(signal: AbortSignal): Promise<void> {
    const { client } = this;
    const payment = this.drawPayment();
    await this.payer.pay(payment, signal);
    const lookup = { account_id: payment.wallet.id, key: payment.key };
    await Promise.all(
      client.holders.map((holder) => client.lookUpPayments(holder, [lookup], this.random.drawBoolean(50))),
    );
  }
}
