import type { AccountReport, Hex } from "../format/api.js";
import type { Chain } from "../format/chain.js";
import type { WriteEvent } from "../history.js";
import { requireValue } from "../support/collections.js";
import { Random } from "../support/random.js";
import { logProgress, waitUntil } from "../support/time.js";
import { CurrencyWorkload } from "./currency-workload.js";
import { Governor } from "./governor.js";
import { pollNode } from "./poller.js";
import { followStream } from "./readers.js";
import { type Endpoint, RecordingClient } from "./recording-client.js";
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
  /** Runs the workload while `runFaults` runs. */
  runWorkload: (runFaults: () => Promise<unknown>) => Promise<void>;
  /** Completes the history after the workload. */
  sweep: Sweep;
}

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
  const wallets = await openFundedWallets(client, registrar, random, settings.timeoutMs);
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
  const runWorkload = async (runFaults: () => Promise<unknown>) => {
    const controller = new AbortController();
    await Promise.all([
      workload.run(settings.scenariosPerSecond, controller.signal),
      followStream(client, firstWallet.id, firstHeight, random, controller.signal),
      ...settings.nodes.map((node) => pollNode(client, node, settings.pollIntervalMs, random, controller.signal)),
      runFaults().finally(() => {
        controller.abort();
      }),
    ]);
  };
  return { governor, runWorkload, sweep: new Sweep(client, random, settings) };
}
