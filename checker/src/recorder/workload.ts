import { randomBytes } from "node:crypto";
import type { Operation, Transaction, TransactionResponse } from "../format/api.js";
import { createKeyPair, signTransaction, type UnsignedTransaction } from "../format/transaction.js";
import { createRange, requireValue } from "../support/collections.js";
import type { Random } from "../support/random.js";
import { sleep } from "../support/time.js";
import type { CurrencyWorkload } from "./currency-workload.js";
import type { Governor } from "./governor.js";
import { probeAccess, readStatement, sampleStream } from "./readers.js";
import type { Endpoint, RecordingClient } from "./recording-client.js";
import type { WeightedScenario } from "./scenarios.js";
import { createTransfer, DISTANT_EXPIRY_HEIGHT, type Registrar, UNKNOWN_ACCOUNT_ID, type Wallet } from "./wallets.js";

const ATTEMPT_COUNT_MAX = 12;
const HOT_NONCE_WINDOW = 32;
const NONCE_GAP_SIZE_MAX = 100;
const SHORT_TIMEOUT_MAX_MS = 300;

/** The scenarios of payments with nonces, and of reads. Those that repeat an earlier transaction also draw keyed ones. */
export class Workload {
  private readonly hotWallet: Wallet;
  private readonly otherWallets: Wallet[];
  private hotNonces: number[] = [];
  private hotWindowCount = 0;

  constructor(
    private readonly client: RecordingClient,
    private readonly wallets: Wallet[],
    private readonly registrar: Registrar,
    private readonly governor: Governor,
    private readonly currencies: CurrencyWorkload,
    private readonly random: Random,
  ) {
    this.hotWallet = requireValue(wallets[0], "the first wallet");
    this.otherWallets = wallets.slice(1);
  }

  listScenarios(signal: AbortSignal): WeightedScenario[] {
    return [
      ...this.currencies.listScenarios((transaction, holder) => this.pay(transaction, signal, holder)),
      [4, () => this.readAfterReceipt(signal)],
      [12, () => this.pay(this.signHotTransfer(), signal)],
      [4, () => this.payWithShortTimeouts(signal)],
      [2, () => this.openWalletAndRotateKey(signal)],
      [12, () => this.pay(this.signTransfer(this.drawWallet()), signal)],
      [5, () => this.payAtAllHolders(this.signTransfer(this.drawWallet()), signal)],
      [6, () => this.payWithConflict(signal)],
      [4, () => this.payWithCancellation(signal)],
      [6, () => this.payWithShortExpiry(signal)],
      [5, () => this.payAfterInvalidTransaction(signal)],
      [3, () => this.payAfterForbiddenChange(signal)],
      [4, () => this.payInBatch(signal)],
      [7, () => this.client.submit(this.drawHolder(), this.drawEarlierTransaction(), "final")],
      [4, () => this.client.lookUp(this.drawHolder(), this.drawEarlierTransaction())],
      [4, () => this.client.lookUpTransfer(this.drawHolder(), this.drawEarlierTransaction())],
      [
        4,
        () =>
          this.client.fetchStatuses(
            this.drawHolder(),
            createRange(8).map(() => this.drawEarlierTransaction()),
          ),
      ],
      [6, () => readStatement(this.client, this.random.drawElement(this.currencies.wallets).id, this.random)],
      [2, () => sampleStream(this.client, this.random)],
      [6, () => probeAccess(this.client, this.drawHolder(), this.drawEarlierTransaction(), this.random)],
      [8, () => this.client.fetchAccount(this.drawHolder(), this.random.drawElement(this.currencies.wallets).id)],
    ];
  }

  private drawHolder(): Endpoint {
    return this.random.drawElement(this.client.holders);
  }

  private drawWallet(): Wallet {
    return this.random.drawElement(this.otherWallets);
  }

  private drawEarlierTransaction(): Transaction {
    const { transactions } = this.client;
    return this.random.drawElement(this.random.drawBoolean(40) ? transactions.slice(-30) : transactions);
  }

  private drawTransfer(wallet: Wallet, nonce: number): UnsignedTransaction {
    // The hot wallet sends often, so it also receives often; otherwise it would always lack funds.
    const recipient = this.random.drawBoolean(35) ? this.hotWallet : this.random.drawElement(this.wallets);
    const amount = String(this.random.drawInteger(1, 90));
    const operation = createTransfer(
      this.random.drawBoolean(2) ? { ...recipient, id: UNKNOWN_ACCOUNT_ID } : recipient,
      amount,
      this.random,
    );
    return { sender: wallet.id, nonce: String(nonce), expiry_height: DISTANT_EXPIRY_HEIGHT, operation };
  }

  private signTransfer(wallet: Wallet, nonce = wallet.nextNonce++): Transaction {
    return this.client.sign(wallet.key, this.drawTransfer(wallet, nonce));
  }

  private signHotTransfer(): Transaction {
    if (this.hotNonces.length === 0) {
      // Every second window leaves gaps, so that the wallet gets a nonce tree.
      const gapSizeMax = this.hotWindowCount++ % 2 === 0 ? 0 : NONCE_GAP_SIZE_MAX;
      const nonces = createRange(HOT_NONCE_WINDOW).map(() => {
        this.hotWallet.nextNonce += this.random.drawInteger(0, gapSizeMax);
        return this.hotWallet.nextNonce++;
      });
      this.hotNonces = this.random.drawSample(nonces, HOT_NONCE_WINDOW);
    }
    return this.signTransfer(this.hotWallet, this.hotNonces.pop());
  }

  /** Submits, then looks up or resubmits at random holders until there is a receipt or a permanent refusal. */
  private async pay(transaction: Transaction, signal: AbortSignal, firstHolder = this.drawHolder()): Promise<void> {
    const drawWait = () => this.random.drawElement(["pending", "final"] as const);
    let response = await this.client.submit(firstHolder, transaction, drawWait());
    for (let attempt = 1; attempt < ATTEMPT_COUNT_MAX && !signal.aborted; attempt++) {
      if (
        this.client.findReceipt(transaction) ||
        (response.body as TransactionResponse).receipt ||
        response.status === 422
      )
        return;
      await sleep(this.random.drawInteger(0, 200 * attempt));
      response = await (this.random.drawBoolean(40)
        ? this.client.lookUp(this.drawHolder(), transaction)
        : this.client.submit(this.drawHolder(), transaction, drawWait()));
    }
  }

  /** Directly after one holder's receipt, every holder gets a read, which must reflect it. */
  private async readAfterReceipt(signal: AbortSignal): Promise<void> {
    const { client } = this;
    const transaction = this.signHotTransfer();
    await this.pay(transaction, signal);
    const sendRead = this.random.drawElement([
      (holder: Endpoint) => client.lookUp(holder, transaction),
      (holder: Endpoint) => client.fetchAccount(holder, transaction.sender),
      (holder: Endpoint) => client.fetchRegistry(holder),
    ]);
    await Promise.all(client.holders.map(sendRead));
  }

  /** Submits new and earlier transactions together, and pays the rows without a final status one by one. */
  private async payInBatch(signal: AbortSignal): Promise<void> {
    const rows = createRange(6).map((index) =>
      index % 2 === 0 ? this.signHotTransfer() : this.drawEarlierTransaction(),
    );
    const response = await this.client.submitBatch(
      this.drawHolder(),
      rows,
      this.random.drawElement(["pending", "final"] as const),
    );
    const openRows = rows.filter((_, index) => response?.results[index]?.status !== "final");
    await Promise.all(openRows.map((transaction) => this.pay(transaction, signal)));
  }

  private async payAfterForbiddenChange(signal: AbortSignal): Promise<void> {
    const wallet = this.drawWallet();
    const nonce = wallet.nextNonce++;
    await this.pay(this.governor.signForbiddenChange(wallet, nonce), signal);
    await this.pay(this.signTransfer(wallet, nonce), signal);
  }

  /** Some timeouts expire just as the block becomes final. */
  private async payWithShortTimeouts(signal: AbortSignal): Promise<void> {
    const [holder, transaction] = [this.drawHolder(), this.signHotTransfer()];
    const submit = () =>
      this.client.submit(holder, transaction, "final", this.random.drawInteger(1, SHORT_TIMEOUT_MAX_MS));
    await Promise.all(createRange(16).map(submit));
    await this.pay(transaction, signal);
  }

  /** Directly after each receipt, every holder gets requests that are valid only in the new state. */
  private async openWalletAndRotateKey(signal: AbortSignal): Promise<void> {
    const { client } = this;
    const [firstKey, secondKey] = [createKeyPair(randomBytes(32)), createKeyPair(randomBytes(32))];
    const { currency } = this.hotWallet;
    const opening = this.registrar.signOpening(firstKey, currency);
    await this.pay(opening, signal);
    const id = client.findReceipt(opening)?.proof.records[0]?.opened_account;
    // A failed opening has the id 0.
    if (!id) return;
    const wallet = { id, key: secondKey, currency, nextNonce: 1 };
    const operation: Operation = { kind: "rotate_key", new_key: secondKey.publicKey };
    const rotation = client.sign(firstKey, { ...this.drawTransfer(wallet, 0), operation });
    const payments = client.holders.map((holder) => this.pay(rotation, signal, holder));
    const reads = client.holders.map((holder) => client.fetchAccount(holder, id));
    // The next id usually does not exist yet.
    reads.push(client.fetchAccount(this.drawHolder(), id + 1));
    await Promise.race(payments);
    if (client.findReceipt(rotation)) await this.payAtAllHolders(this.signTransfer(wallet), signal);
    await Promise.all([...payments, ...reads]);
  }

  private payAtAllHolders(transaction: Transaction, signal: AbortSignal): Promise<unknown> {
    return Promise.all(this.client.holders.map((holder) => this.pay(transaction, signal, holder)));
  }

  private payWithConflict(signal: AbortSignal): Promise<unknown> {
    const wallet = this.drawWallet();
    const nonce = wallet.nextNonce++;
    const holders = this.random.drawSample(this.client.holders, this.random.drawInteger(2, 3));
    return Promise.all(holders.map((holder) => this.pay(this.signTransfer(wallet, nonce), signal, holder)));
  }

  /** Races a cancellation of three nonces against a transfer that uses one of them. */
  private payWithCancellation(signal: AbortSignal): Promise<unknown> {
    const wallet = this.drawWallet();
    const nonce = wallet.nextNonce;
    wallet.nextNonce += 3;
    const operation: Operation = { kind: "cancel_nonces", last_nonce: String(nonce + 2) };
    const cancellation = this.client.sign(wallet.key, { ...this.drawTransfer(wallet, nonce), operation });
    const transfer = this.signTransfer(wallet, nonce + this.random.drawInteger(0, 2));
    return Promise.all(this.random.drawSample([cancellation, transfer], 2).map((each) => this.pay(each, signal)));
  }

  /** The expiry height is near the block that would execute it. Most clients then sign it again with a later one. */
  private async payWithShortExpiry(signal: AbortSignal): Promise<void> {
    const wallet = this.drawWallet();
    const transfer = this.drawTransfer(wallet, wallet.nextNonce++);
    const expiryHeight = Math.max(0, this.client.finalizedHeight + this.random.drawInteger(-1, 10));
    await this.pay(this.client.sign(wallet.key, { ...transfer, expiry_height: String(expiryHeight) }), signal);
    if (this.random.drawBoolean(60)) await this.pay(this.client.sign(wallet.key, transfer), signal);
  }

  /** An invalid transaction must not consume its nonce, which a valid one usually takes afterwards. */
  private async payAfterInvalidTransaction(signal: AbortSignal): Promise<void> {
    const wallet = this.drawWallet();
    const nonce = wallet.nextNonce++;
    const drawTransfer = (fields: Partial<UnsignedTransaction> = {}) =>
      this.client.applyFormat({ ...this.drawTransfer(wallet, nonce), ...fields });
    const transfer = drawTransfer();
    const { chain } = this.client;
    const signInvalid = this.random.drawElement([
      () => ({ ...signTransaction(chain, wallet.key, drawTransfer()), ...transfer }),
      () => signTransaction({ ...chain, chainId: chain.genesis.salt }, wallet.key, transfer),
      () => signTransaction(chain, this.hotWallet.key, transfer),
      () => signTransaction(chain, wallet.key, drawTransfer({ operation: createTransfer(wallet, "0", this.random) })),
    ]);
    await this.pay(this.client.registerTransaction(signInvalid()), signal);
    if (this.random.drawBoolean(75)) await this.pay(this.signTransfer(wallet, nonce), signal);
  }
}
