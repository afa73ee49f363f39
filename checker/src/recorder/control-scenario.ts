// The life of a wallet that gets signers and a hot key, and whose recovery races a cancellation.
import { randomBytes } from "node:crypto";
import type { Operation } from "../format/api.js";
import { computeRecoveryMarginMs } from "../format/controls.js";
import { createKeyPair, type KeyPair } from "../format/transaction.js";
import { createRange } from "../support/collections.js";
import type { Random } from "../support/random.js";
import { sleep } from "../support/time.js";
import type { KeyedPayment, KeyPayer } from "./key-payer.js";
import { createTransfer, type Registrar, type Wallet } from "./wallets.js";

const OPENING_BALANCE = "1000";
const HOT_KEY_LIMIT = "50";

/** A key has authority during one interval at most. The scenario ends early if the opening gets no receipt. */
export async function controlWallet(
  payer: KeyPayer,
  registrar: Registrar,
  treasury: Wallet,
  agent: Wallet,
  random: Random,
  signal: AbortSignal,
): Promise<void> {
  const { client } = payer;
  const createKey = () => createKeyPair(randomBytes(32));
  const [firstKey, hotKey, newKey] = [createKey(), createKey(), createKey()];
  const signers = createRange(3).map(createKey);
  const delayMs = random.drawInteger(100, 1500);
  const policy = {
    recovery_account: agent.id,
    delay_ms: String(delayMs),
    delay_block_count: random.drawInteger(1, 10),
  };
  const { currency } = treasury;
  const opening = registrar.signOperation(
    { kind: "open_recoverable_account", owner_key: firstKey.publicKey, currency, policy },
    2,
  );
  await client.submit(random.drawElement(client.holders), opening, "final");
  const id = client.findReceipt(opening)?.proof.records[0]?.opened_account;
  // A failed opening has the id 0.
  if (!id) return;

  const signWith = (key: KeyPair, operation: Operation, approvers: KeyPair[] = []): KeyedPayment => ({
    wallet: { id, key, currency, nextNonce: 0 },
    key: payer.createKey(),
    operation,
    approvers,
  });
  const signWithSigners = (count: number, operation: Operation) => {
    const [first, ...others] = random.drawSample(signers, count) as [KeyPair];
    return signWith(first, operation, others);
  };
  const signAsAgent = (kind: "request_recovery" | "complete_recovery"): KeyedPayment => ({
    wallet: agent,
    key: payer.createKey(),
    operation: { kind, account_id: id, new_key: newKey.publicKey },
  });
  const drawTransfer = (amountMax = 40) => createTransfer(agent, String(random.drawInteger(1, amountMax)), random);
  const signerPolicy = {
    keys: signers.map(({ publicKey }) => publicKey).sort(),
    threshold: 2,
    hot_key_limit: HOT_KEY_LIMIT,
    hot_key_period_ms: String(random.drawInteger(200, 2000)),
  };
  const cancellation: Operation = { kind: "cancel_recovery", account_id: id };

  await payer.pay({ wallet: treasury, operation: createTransfer({ id, currency }, OPENING_BALANCE, random) }, signal);
  await payer.race(
    [
      signWith(firstKey, { kind: "set_signers", policy: signerPolicy, new_key: hotKey.publicKey }),
      signWith(firstKey, drawTransfer()),
    ],
    signal,
  );
  await payer.race(
    [
      ...createRange(3).map(() => signWith(hotKey, drawTransfer())),
      signWith(hotKey, drawTransfer(200), random.drawSample(signers, random.drawInteger(1, 2))),
      signWithSigners(random.drawInteger(1, 3), drawTransfer(200)),
      signAsAgent("request_recovery"),
    ],
    signal,
  );
  await client.fetchAccount(random.drawElement(client.holders), id);
  const marginMs = random.drawBoolean(50) && !signal.aborted ? computeRecoveryMarginMs(client.chain.genesis) : 0;
  await sleep(marginMs + random.drawInteger(0, delayMs));
  const rivals = [signWithSigners(2, cancellation), signWith(hotKey, cancellation), signWith(hotKey, drawTransfer())];
  await payer.race([signAsAgent("complete_recovery"), ...random.drawSample(rivals, 2)], signal);
  await payer.race([signWith(newKey, drawTransfer()), signWithSigners(2, drawTransfer())], signal);
}
