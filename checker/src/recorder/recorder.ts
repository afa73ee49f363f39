import { randomBytes } from "node:crypto";
import type { AccountReport, Hex } from "../format/api.js";
import type { Chain } from "../format/chain.js";
import { createKeyPair } from "../format/transaction.js";
import type { WriteEvent } from "../history.js";
import { createRange, requireValue } from "../support/collections.js";
import { Random } from "../support/random.js";
import { logProgress, waitUntil } from "../support/time.js";
import { CurrencyWorkload } from "./currency-workload.js";
import { GenerationReader } from "./generation-reader.js";
import { Governor } from "./governor.js";
import { KeyWorkload } from "./key-workload.js";
import { pollNode } from "./poller.js";
import { followStream } from "./readers.js";
import { type Endpoint, RecordingClient } from "./recording-client.js";
import { resumePayments } from "./resumption.js";
import { runScenarios } from "./scenarios.js";
import { Sweep, type SweepSettings } from "./sweep.js";
import { openFundedWallets, Registrar, REGISTRAR_ID } from "./wallets.js";
import { Workload } from "./workload.js";

export interface RecorderSettings extends SweepSettings {
  chain: Chain;
  walletSeed: Hex;
  governanceSeed: Uint8Array | undefined;
  /** Holders and validators. */
  nodes: Endpoint[];
  seed: string;
  scenariosPerSecond: number;
  pollIntervalMs: number;
}

export interface Recording {
  governor: Governor;
  generationReader: GenerationReader;
  /** Opens a wallet that nothing uses, so that a restore has an address to lose. It tries each holder once. */
  openSpareWallet: () => Promise<unknown>;
  /** Returns false unless payments were suspended, and have resumed. */
  resumePayments: () => Promise<boolean>;
  /** Runs the workload while `runFaults` runs, and then settles its obligations. */
  runWorkload: (runFaults: () => Promise<unknown>) => Promise<void>;
  /** Completes the history after the workload. */
  sweep: Sweep;
}

const NONCE_WALLET_BALANCES = createRange(8).map(() => "100");
/** The first is the treasury's. */
const KEY_WALLET_BALANCES = ["5000000", "300", "300", "300", "300"];
/** The rate of the scenarios with keys, relative to that of the others. */
const KEY_SCENARIO_SHARE = 1 / 3;

/** Opens the wallets. */
export async function startRecording(settings: RecorderSettings, writeEvent: WriteEvent): Promise<Recording> {
  const client = new RecordingClient(settings.chain, settings.nodes, writeEvent);
  const random = new Random(`${settings.seed}/recorder`);
  const registrar = new Registrar(client, settings.walletSeed);
  // The checker's model starts from this registry.
  await waitUntil(
    async () => (await client.fetchRegistry(random.drawElement(client.holders))).status === 200,
    settings.timeoutMs,
  );
  await waitUntil(async () => {
    const { status, body } = await client.fetchAccount(random.drawElement(client.holders), REGISTRAR_ID);
    if (status === 200) client.acceptsFormat1 = (body as AccountReport).final.mode === undefined;
    return status === 200;
  }, settings.timeoutMs);
  const generationReader = new GenerationReader(client, random, settings.timeoutMs);
  const [wallets, [treasury, ...keyWallets]] = await Promise.all([
    openFundedWallets(client, registrar, random, settings.timeoutMs, NONCE_WALLET_BALANCES),
    openFundedWallets(client, registrar, random, settings.timeoutMs, KEY_WALLET_BALANCES, 2),
  ]);
  await Promise.all(client.holders.map((holder) => client.fetchStatus(holder)));
  const firstWallet = requireValue(wallets[0], "the first wallet");
  const firstHeight = Math.min(
    ...[...client.receipts.values()].map(({ proof }) => Number(proof.finality.headers[0]?.height)),
  );
  const governor = new Governor(client, firstWallet, random, settings.timeoutMs, settings.governanceSeed);
  const currencies = new CurrencyWorkload(wallets, governor, random);
  if (settings.governanceSeed) await currencies.addCurrency(registrar, settings.timeoutMs);
  logProgress(`recording with the wallets ${currencies.wallets.map((wallet) => wallet.id).join(", ")}`);
  const workload = new Workload(client, wallets, registrar, governor, currencies, random);
  const keyRandom = new Random(`${settings.seed}/keys`);
  const keyWorkload = new KeyWorkload(
    client,
    requireValue(treasury, "the treasury"),
    keyWallets,
    registrar,
    currencies,
    keyRandom,
    writeEvent,
  );
  const openSpareWallet = () => {
    const opening = registrar.signOpening(createKeyPair(randomBytes(32)), firstWallet.currency);
    return Promise.all(client.holders.map((holder) => client.submit(holder, opening, "final")));
  };
  const runWorkload = async (runFaults: () => Promise<unknown>) => {
    const controller = new AbortController();
    await Promise.all([
      runScenarios(workload.listScenarios(controller.signal), settings.scenariosPerSecond, random, controller.signal),
      runScenarios(
        keyWorkload.listScenarios(controller.signal),
        KEY_SCENARIO_SHARE * settings.scenariosPerSecond,
        keyRandom,
        controller.signal,
      ),
      followStream(client, firstWallet.id, firstHeight, random, controller.signal),
      ...settings.nodes.map((node) => pollNode(client, node, settings.pollIntervalMs, random, controller.signal)),
      runFaults().finally(() => {
        controller.abort();
      }),
    ]);
    await keyWorkload.settleObligations(settings.timeoutMs);
  };
  return {
    governor,
    generationReader,
    openSpareWallet,
    resumePayments: () => resumePayments(governor, registrar, firstWallet, random, settings.timeoutMs),
    runWorkload,
    sweep: new Sweep(client, generationReader, random, settings),
  };
}
