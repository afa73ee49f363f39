// The scenarios of docs/use/currencies.md: atomic transfers, issuance, redemption, freezing and registry changes.
import { randomBytes, randomInt } from "node:crypto";
import type { FinalRegistryProof, Leg, Operation, RegistryDelta, RoleAssignment, Transaction } from "../format/api.js";
import { compareAssignments, includesAssignment } from "../format/registry.js";
import { AMOUNT_MAX, cosignTransaction, createKeyPair, type KeyPair } from "../format/transaction.js";
import {
  listCosignatures,
  listCosignerIds,
  replaceCosignatures,
  type UnsignedTransaction,
} from "../format/transaction.js";
import { createRange, requireValue } from "../support/collections.js";
import type { Random } from "../support/random.js";
import { waitUntil } from "../support/time.js";
import type { Governor } from "./governor.js";
import type { Endpoint, RecordingClient } from "./recording-client.js";
import type { WeightedScenario } from "./scenarios.js";
import { createTransfer, DISTANT_EXPIRY_HEIGHT, drawReference, executeTransaction } from "./wallets.js";
import { openWallet, type Registrar, UNKNOWN_ACCOUNT_ID, type Wallet } from "./wallets.js";

type Pay = (transaction: Transaction, firstHolder?: Endpoint) => Promise<void>;

const LEG_COUNT_MAX = 16;
const FOREIGN_WALLET_COUNT = 4;
const FOREIGN_OPENING_BALANCE = "200";

export class CurrencyWorkload {
  /** The wallets in the genesis' currency, and then those in this recorder's own. */
  readonly wallets: Wallet[];
  private readonly client: RecordingClient;
  /** These two keep their roles. Those of `candidate` are granted and revoked throughout. */
  readonly issuer: Wallet;
  private readonly authority: Wallet;
  private readonly candidate: Wallet;
  private readonly unrelatedKey = createKeyPair(randomBytes(32));
  private readonly registryChanges: Operation[] = [];

  constructor(
    wallets: Wallet[],
    private readonly governor: Governor,
    private readonly random: Random,
  ) {
    this.client = governor.client;
    this.wallets = [...wallets];
    this.issuer = requireValue(wallets[1], "the issuer's wallet");
    this.authority = requireValue(wallets[2], "the authority's wallet");
    this.candidate = requireValue(wallets[3], "the candidate's wallet");
  }

  /** Adds a currency and the permanent roles, and funds wallets in it. It requires the governance keys. */
  async addCurrency(registrar: Registrar, timeoutMs: number): Promise<void> {
    const { client, random, issuer } = this;
    let code = "";
    // Another recorder's change may take the sequence or the code.
    const tryAddCurrency = async () => {
      await client.fetchRegistry(this.drawHolder());
      code = String.fromCharCode(...createRange(3).map(() => randomInt(65, 91)));
      const grants = [issuer.currency, code]
        .map((currency): RoleAssignment => ({ role: "issuer", account_id: issuer.id, currency }))
        .sort(compareAssignments)
        .concat({ role: "compliance_authority", account_id: this.authority.id });
      const change = this.sign(
        issuer,
        this.governor.createRegistryChange({ currencies: [{ code, decimal_count: 2 }], grants }),
      );
      const isResolved = async () =>
        [200, 422].includes((await client.submit(this.drawHolder(), change, "final")).status);
      await waitUntil(isResolved, timeoutMs);
      return client.findReceipt(change) !== undefined;
    };
    if (!(await waitUntil(tryAddCurrency, timeoutMs))) throw new Error(`change_registry failed for ${timeoutMs} ms`);
    const fundWallet = async () => {
      const wallet = await openWallet(client, registrar, code, random, timeoutMs);
      const issuance = this.sign(issuer, this.createIssuance(wallet, FOREIGN_OPENING_BALANCE));
      await executeTransaction(client, issuance, random, timeoutMs);
      return wallet;
    };
    this.wallets.push(...(await Promise.all(createRange(FOREIGN_WALLET_COUNT).map(fundWallet))));
  }

  listScenarios(pay: Pay): WeightedScenario[] {
    const payAtAllHolders = (transaction: Transaction) =>
      Promise.all(this.client.holders.map((holder) => pay(transaction, holder)));
    return [
      [9, () => pay(this.signAtomicTransfer(this.drawWallet()))],
      [2, () => payAtAllHolders(this.signAtomicTransfer(this.drawWallet()))],
      [3, () => this.payWithConflict(pay)],
      [2, () => this.payWithShortExpiry(pay)],
      [4, () => this.payAfterInvalidCosignatures(pay)],
      [4, () => pay(this.signIssuance(this.drawSender(this.issuer), this.drawWallet()))],
      [4, () => pay(this.signRedemption(this.drawSender(this.issuer), this.drawWallet()))],
      [3, () => this.freezeWallet(pay)],
      [4, () => this.changeRoles(pay)],
      [3, () => pay(this.sign(this.drawWallet(), this.drawForbiddenChange()))],
      [4, () => this.readRegistry()],
    ];
  }

  private drawHolder(): Endpoint {
    return this.random.drawElement(this.client.holders);
  }

  private drawWallet(): Wallet {
    return this.random.drawElement(this.wallets);
  }

  private drawSender(roleHolder: Wallet): Wallet {
    return this.random.drawElement([roleHolder, roleHolder, roleHolder, this.candidate, this.drawWallet()]);
  }

  private drawAmount(): string {
    return String(this.random.drawInteger(1, 40));
  }

  private drawCounterparty({ currency }: Wallet): Wallet {
    return this.random.drawElement(this.wallets.filter((wallet) => wallet.currency === currency));
  }

  /** Some legs pass on the previous leg's amount. A quarter of the transfers get a defective leg at a random index. */
  private drawAtomicTransfer(firstPayer: Wallet): Operation {
    const { random } = this;
    let [payer, amount] = [firstPayer, this.drawAmount()];
    const legs = createRange(random.drawElement([1, 2, 3, 3, 3, 5, LEG_COUNT_MAX])).map((): Leg => {
      const recipient = this.drawCounterparty(payer);
      const leg = { sender: payer.id, recipient: recipient.id, amount, currency: payer.currency };
      [payer, amount] = random.drawBoolean(50) ? [recipient, amount] : [this.drawWallet(), this.drawAmount()];
      return leg;
    });
    const defects = [{ amount: "1000000" }, { recipient: UNKNOWN_ACCOUNT_ID }, { sender: UNKNOWN_ACCOUNT_ID }];
    const defect = random.drawElement([...defects, { recipient: this.drawWallet().id }]);
    if (random.drawBoolean(25)) Object.assign(random.drawElement(legs), defect);
    return { kind: "atomic_transfer", legs, reference: drawReference(random), cosignatures: [] };
  }

  /** One cosignature in 25 is by a key that is not the account's. */
  private cosign(sender: Wallet, operation: Operation, fields: Partial<UnsignedTransaction> = {}): UnsignedTransaction {
    const nonce = fields.nonce ?? String(sender.nextNonce++);
    const drawKey = (id: number): KeyPair =>
      this.wallets.find((wallet) => wallet.id === id && this.random.drawBoolean(96))?.key ?? this.unrelatedKey;
    const unsigned = this.client.applyFormat({
      sender: sender.id,
      nonce,
      expiry_height: DISTANT_EXPIRY_HEIGHT,
      operation,
      ...fields,
    });
    const cosigners = listCosignerIds(unsigned).map((accountId) => ({ accountId, key: drawKey(accountId) }));
    return cosignTransaction(this.client.chain, unsigned, sender.key.publicKey, cosigners);
  }

  private sign(sender: Wallet, operation: Operation, fields?: Partial<UnsignedTransaction>): Transaction {
    return this.client.sign(sender.key, this.cosign(sender, operation, fields));
  }

  private signAtomicTransfer(sender: Wallet, fields?: Partial<UnsignedTransaction>): Transaction {
    return this.sign(sender, this.drawAtomicTransfer(this.random.drawBoolean(70) ? sender : this.drawWallet()), fields);
  }

  private createIssuance({ id, currency }: Pick<Wallet, "id" | "currency">, amount: string): Operation {
    return { kind: "issue", recipient: id, amount, reference: drawReference(this.random), currency };
  }

  private signIssuance(sender: Wallet, { id, currency }: Wallet): Transaction {
    const exceedsLimit = currency === this.issuer.currency && this.random.drawBoolean(10);
    const recipient = { id: this.random.drawBoolean(5) ? UNKNOWN_ACCOUNT_ID : id, currency };
    return this.sign(sender, this.createIssuance(recipient, exceedsLimit ? String(AMOUNT_MAX) : this.drawAmount()));
  }

  private drawRedemption({ id, currency }: Wallet): Operation {
    const reference = drawReference(this.random);
    return { kind: "redeem", account_id: id, amount: this.drawAmount(), reference, cosignatures: [], currency };
  }

  private signRedemption(sender: Wallet, wallet: Wallet): Transaction {
    return this.sign(sender, this.drawRedemption(wallet));
  }

  private payWithConflict(pay: Pay): Promise<unknown> {
    const sender = this.drawWallet();
    const nonce = String(sender.nextNonce++);
    const rivals = [
      this.signAtomicTransfer(sender, { nonce }),
      this.signAtomicTransfer(sender, { nonce }),
      this.sign(sender, { kind: "cancel_nonces", last_nonce: nonce }, { nonce }),
    ];
    return Promise.all(this.random.drawSample(rivals, rivals.length).map((rival) => pay(rival)));
  }

  /** All parties sign the same deal again, with the same nonce and a later expiry height. */
  private async payWithShortExpiry(pay: Pay): Promise<void> {
    const sender = this.drawWallet();
    const expiry_height = String(this.client.finalizedHeight + this.random.drawInteger(0, 10));
    const first = this.signAtomicTransfer(sender, { expiry_height });
    await pay(first);
    await pay(this.sign(sender, first.operation, { nonce: first.nonce }));
  }

  /** The sender misuses valid cosignatures, before and after the transaction for which they were given. */
  private async payAfterInvalidCosignatures(pay: Pay): Promise<void> {
    const [sender, cosigner] = this.random.drawSample(this.wallets, 2) as [Wallet, Wallet];
    const drawOperation = () =>
      sender === this.issuer ? this.drawRedemption(cosigner) : this.drawAtomicTransfer(cosigner);
    const valid = this.cosign(sender, drawOperation());
    const cosignatures = listCosignatures(valid.operation);
    const payInvalid = () => {
      const createFields = this.random.drawElement<() => Partial<UnsignedTransaction>>([
        () => ({ nonce: String(sender.nextNonce++) }),
        () => ({ expiry_height: `${DISTANT_EXPIRY_HEIGHT}0` }),
        () => ({ operation: replaceCosignatures(drawOperation(), cosignatures) }),
        () => ({ operation: replaceCosignatures(valid.operation, cosignatures.slice(1)) }),
      ]);
      return pay(this.client.sign(sender.key, { ...valid, ...createFields() }));
    };
    await payInvalid();
    await pay(this.client.sign(sender.key, valid));
    await payInvalid();
  }

  /** Each kind of posting races the freeze, and then the unfreeze. */
  private async freezeWallet(pay: Pay): Promise<void> {
    const wallet = this.drawWallet();
    const other = this.drawCounterparty(wallet);
    for (const is_frozen of [true, false]) {
      const sender = is_frozen ? this.drawSender(this.authority) : this.authority;
      const reference = drawReference(this.random);
      const signPayment = this.random.drawElement([
        () => this.sign(wallet, createTransfer(other, "1", this.random)),
        () => this.sign(other, createTransfer(wallet, "1", this.random)),
        () => this.sign(other, this.drawAtomicTransfer(wallet)),
        () => this.signIssuance(this.issuer, wallet),
        () => this.signRedemption(this.issuer, wallet),
      ]);
      const freezing = this.sign(sender, { kind: "set_frozen", account_id: wallet.id, is_frozen, reference });
      await Promise.all([pay(signPayment()), pay(freezing)]);
      await this.client.fetchAccount(this.drawHolder(), wallet.id);
    }
  }

  /** The registry does not list registrars, so half of the changes of that role break a rule. */
  private drawRoleChange(): Partial<RegistryDelta> {
    const account_id = this.random.drawBoolean(10) ? UNKNOWN_ACCOUNT_ID : this.candidate.id;
    const assignment = this.random.drawElement<RoleAssignment>([
      { role: "issuer", account_id, currency: this.drawWallet().currency },
      { role: "compliance_authority", account_id },
      { role: "registrar", account_id: this.candidate.id },
    ]);
    const isRevocation =
      assignment.role === "registrar"
        ? this.random.drawBoolean(50)
        : includesAssignment(this.client.registry.roles, assignment);
    return isRevocation ? { revocations: [assignment] } : { grants: [assignment] };
  }

  /** Two changes race for one sequence, while the candidate uses the roles that it may gain or lose. */
  private async changeRoles(pay: Pay): Promise<void> {
    await this.client.fetchRegistry(this.drawHolder());
    const changes = createRange(2).map(() => this.governor.createRegistryChange(this.drawRoleChange()));
    const currency = this.random.drawElement([this.drawWallet().currency, "XXX"]);
    const transactions = [
      ...changes.map((change) => this.sign(this.drawWallet(), change)),
      this.signIssuance(this.candidate, this.drawWallet()),
      this.sign(this.candidate, { kind: "open_account", owner_key: this.unrelatedKey.publicKey, currency }),
    ];
    await Promise.all(transactions.map((transaction) => pay(transaction)));
    this.registryChanges.push(...changes);
  }

  /** Returns a registry change that is unauthorized, replayed or against a rule. */
  private drawForbiddenChange(): Operation {
    const { issuer, authority, random } = this;
    const grant: RoleAssignment = { role: "issuer", account_id: authority.id, currency: issuer.currency };
    const change = this.governor.createRegistryChange({ grants: [grant] });
    return random.drawElement<() => Operation>([
      () => ({ ...change, signatures: change.signatures.slice(1) }),
      () => ({ ...change, signatures: this.governor.createRegistryChange({}).signatures }),
      () => this.governor.createRegistryChange(change.delta, this.client.chain.genesis.salt),
      () => random.drawElement([{ ...change, signatures: [] }, ...this.registryChanges.slice(-4)]),
      () => this.governor.createRegistryChange({ revocations: [grant] }),
      () => this.governor.createRegistryChange({ grants: [grant, grant] }),
      () => this.governor.createRegistryChange({ currencies: [{ code: issuer.currency, decimal_count: 0 }] }),
    ])();
  }

  /** Also asks a validator for the header against which the registry is proven. */
  private async readRegistry(): Promise<void> {
    const { client } = this;
    const { status, body } = await client.fetchRegistry(this.drawHolder());
    const validators = client.nodes.filter((node) => !client.holders.includes(node));
    if (status !== 200 || validators.length === 0) return;
    const height = Number((body as FinalRegistryProof).finality.headers[0]?.height);
    await client.fetchHeader(this.random.drawElement(validators), height);
  }
}
