import { randomBytes, randomInt } from "node:crypto";
import type { Hex, Operation, OutcomeRecord, Transaction } from "../format/api.js";
import { approveTransaction, createKeyPair, deriveDevelopmentKey, type KeyPair } from "../format/transaction.js";
import { requireValue } from "../support/collections.js";
import type { Random } from "../support/random.js";
import { waitUntil } from "../support/time.js";
import type { RecordingClient } from "./recording-client.js";

export interface Wallet {
  id: number;
  key: KeyPair;
  currency: string;
  nextNonce: number;
}

export const DISTANT_EXPIRY_HEIGHT = "1000000000";
export const UNKNOWN_ACCOUNT_ID = 4_000_000_000;
export const REGISTRAR_ID = 0;

export function drawReference(random: Random): Hex {
  return random.drawBytes(16).toString("hex");
}

export function createTransfer(
  { id, currency }: Pick<Wallet, "id" | "currency">,
  amount: string,
  random: Random,
): Operation & { kind: "transfer" } {
  return { kind: "transfer", recipient: id, amount, reference: drawReference(random), currency };
}

/** Opens accounts that nothing but this recorder uses. */
export class Registrar {
  private readonly key: KeyPair;
  /** A random range of nonces collides neither with other recorders nor with the load generator. */
  private nextNonce = randomInt(2 ** 40, 2 ** 47);

  constructor(
    private readonly client: RecordingClient,
    walletSeed: Hex,
  ) {
    this.key = deriveDevelopmentKey(walletSeed, REGISTRAR_ID);
  }

  signOperation(operation: Operation, format?: 2, approvers: KeyPair[] = []): Transaction {
    const { client } = this;
    const fields = {
      format,
      sender: REGISTRAR_ID,
      nonce: String(this.nextNonce++),
      expiry_height: DISTANT_EXPIRY_HEIGHT,
    };
    return client.sign(
      this.key,
      approveTransaction(client.chain, client.applyFormat({ ...fields, operation }), approvers),
    );
  }

  /** With `format`, the wallet gets the mode `ids`. */
  signOpening({ publicKey }: KeyPair, currency: string, format?: 2): Transaction {
    return this.signOperation({ kind: "open_account", owner_key: publicKey, currency }, format);
  }
}

/** Throws unless `transaction` is applied within `timeoutMs`. */
export async function executeTransaction(
  client: RecordingClient,
  transaction: Transaction,
  random: Random,
  timeoutMs: number,
): Promise<OutcomeRecord> {
  let response: unknown;
  await waitUntil(async () => {
    response = await client.submit(random.drawElement(client.holders), transaction, "final");
    return client.findReceipt(transaction) !== undefined;
  }, timeoutMs);
  const record = client.findReceipt(transaction)?.proof.records[0];
  if (record?.outcome !== "applied")
    throw new Error(`${transaction.operation.kind} failed: ${JSON.stringify(response)}`);
  return record;
}

export async function openWallet(
  client: RecordingClient,
  registrar: Registrar,
  currency: string,
  random: Random,
  timeoutMs: number,
  format?: 2,
): Promise<Wallet> {
  const key = createKeyPair(randomBytes(32));
  const record = await executeTransaction(client, registrar.signOpening(key, currency, format), random, timeoutMs);
  return { id: record.opened_account, key, currency, nextNonce: 0 };
}

/** Opens one wallet for each of `balances`. */
export async function openFundedWallets(
  client: RecordingClient,
  registrar: Registrar,
  random: Random,
  timeoutMs: number,
  balances: string[],
  format?: 2,
): Promise<Wallet[]> {
  const { code } = requireValue(client.chain.genesis.currencies[0], "the first currency");
  const fundWallet = async (balance: string): Promise<Wallet> => {
    const wallet = await openWallet(client, registrar, code, random, timeoutMs, format);
    const deposit = registrar.signOperation(createTransfer(wallet, balance, random));
    await executeTransaction(client, deposit, random, timeoutMs);
    return wallet;
  };
  return Promise.all(balances.map(fundWallet));
}
