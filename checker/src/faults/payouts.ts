// Pays files with `proofledger payout` while faults occur. Each file has an interrupted run and a concurrent one.
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import type { WriteEvent } from "../history.js";
import { createRange } from "../support/collections.js";
import type { Random } from "../support/random.js";
import { sleep, waitUntil } from "../support/time.js";
import type { LocalCluster } from "./local-cluster.js";

const GENESIS_BALANCE = 100_000_000;
const ROW_COUNT = 40;
const FILE_INTERVAL_MS = 2000;
const INTERRUPTION_DELAY_MAX_MS = 500;

export class PayoutRunner {
  /** By wallet id, in minor units. */
  private readonly balances: Map<number, number>;

  /** The sender and the recipients are genesis wallets that nothing else uses. */
  constructor(
    private readonly cluster: LocalCluster,
    private readonly sender: number,
    private readonly recipients: number[],
    private readonly random: Random,
    private readonly timeoutMs: number,
  ) {
    this.balances = new Map([sender, ...recipients].map((id) => [id, GENESIS_BALANCE]));
  }

  /** Pays files until `hasEnded` returns true, and then writes the expected balances. `signal` terminates the commands. */
  async run(hasEnded: () => boolean, writeEvent: WriteEvent, signal: AbortSignal): Promise<void> {
    const enableIds = async () =>
      (await this.cluster.runCommand(["wallet", "enable-ids", `--wallet=${this.sender}`], signal)).isSuccess;
    await waitUntil(enableIds, this.timeoutMs);
    for (let index = 0; !hasEnded(); index++) {
      const name = `payout-${index}`;
      const is_satisfied = await this.payFile(name, signal);
      writeEvent({
        kind: "assertion",
        check: "tools",
        is_satisfied,
        description: `${name} must complete within the timeout`,
      });
      if (!is_satisfied) return;
      await sleep(FILE_INTERVAL_MS);
    }
    for (const [account_id, balance] of this.balances) writeEvent({ kind: "expected_balance", account_id, balance });
  }

  private addToBalance(id: number, amount: number): void {
    this.balances.set(id, (this.balances.get(id) ?? 0) + amount);
  }

  private payFile(name: string, signal: AbortSignal): Promise<boolean> {
    let total = 0;
    const rows = createRange(ROW_COUNT).map((index) => {
      const [recipient, amount] = [this.random.drawElement(this.recipients), this.random.drawInteger(10, 99)];
      this.addToBalance(this.sender, -amount);
      this.addToBalance(recipient, amount);
      total += amount;
      return `${name}-${index},${recipient},0.${amount}\n`;
    });
    const file = join(this.cluster.directory, "..", `${name}.csv`);
    writeFileSync(file, `id,recipient,amount\n${rows.join("")}`);
    const command = ["payout", file, `--from=${this.sender}`, "--plain-ids", `--results=${file}.results`];
    const controlOptions = ["--currency=USD", `--count=${ROW_COUNT}`, `--total=${(total / 100).toFixed(2)}`];
    const runPayout = async (abortSignal: AbortSignal) =>
      (await this.cluster.runCommand([...command, ...controlOptions], abortSignal)).isSuccess;
    const runInterrupted = () => runPayout(AbortSignal.timeout(this.random.drawInteger(1, INTERRUPTION_DELAY_MAX_MS)));
    return waitUntil(async () => {
      await runInterrupted();
      const [isPaid] = await Promise.all([runPayout(signal), runInterrupted()]);
      return isPaid;
    }, this.timeoutMs);
  }
}
