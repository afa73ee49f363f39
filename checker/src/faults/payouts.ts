// Pays files with `proofledger payout` while faults occur. Each file has an interrupted run and a concurrent one.
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { createRange, visitConcurrently } from "../support/collections.js";
import type { Random } from "../support/random.js";
import { getTimeMs, sleep, waitUntil } from "../support/time.js";
import type { CommandResult } from "./local-cluster.js";
import type { NodeController } from "./node-controller.js";

const GENESIS_BALANCE = 100_000_000;
const ROW_COUNT = 40;
const CONCURRENCY = 4;
const FILE_INTERVAL_MS = 2000;
const INTERRUPTION_DELAY_MAX_MS = 500;

interface TimedResult extends CommandResult {
  start_ms: number;
  end_ms: number;
}

interface Payout {
  file: string;
  command: string[];
  run: TimedResult;
}

export class PayoutRunner {
  /** By wallet id, in minor units. */
  private readonly balances: Map<number, number>;

  /** The sender and the recipients are genesis wallets that nothing else uses. */
  constructor(
    private readonly controller: NodeController,
    private readonly sender: number,
    private readonly recipients: number[],
    private readonly random: Random,
    private readonly timeoutMs: number,
  ) {
    this.balances = new Map([sender, ...recipients].map((id) => [id, GENESIS_BALANCE]));
  }

  /**
   * Pays files until `hasEnded` returns true, and then writes the expected balances. After a restore, it first rechecks and
   * repeats every file, as docs/use/payouts.md advises. `signal` terminates the commands.
   */
  async run(hasEnded: () => boolean, signal: AbortSignal): Promise<void> {
    const { cluster, writeEvent } = this.controller;
    const enableIds = async () =>
      (await cluster.runCommand(["wallet", "enable-ids", `--wallet=${this.sender}`], signal)).isSuccess;
    await waitUntil(enableIds, this.timeoutMs);
    const payouts: Payout[] = [];
    while (!hasEnded()) {
      const file = `payout-${payouts.length}`;
      const command = this.createFile(file);
      const run = await this.payFile(command, signal);
      if (!run) return;
      payouts.push({ file, command, run });
      await sleep(FILE_INTERVAL_MS);
    }
    if (this.controller.restoreCount > 0 && !(await this.repeatPayouts(payouts, signal))) return;
    for (const [account_id, balance] of this.balances) writeEvent({ kind: "expected_balance", account_id, balance });
  }

  private addToBalance(id: number, amount: number): void {
    this.balances.set(id, (this.balances.get(id) ?? 0) + amount);
  }

  /** Returns the command that pays the file. */
  private createFile(name: string): string[] {
    let total = 0;
    const rows = createRange(ROW_COUNT).map((index) => {
      const [recipient, amount] = [this.random.drawElement(this.recipients), this.random.drawInteger(10, 99)];
      this.addToBalance(this.sender, -amount);
      this.addToBalance(recipient, amount);
      total += amount;
      return `${name}-${index},${recipient},0.${amount}\n`;
    });
    const file = join(this.controller.cluster.directory, "..", `${name}.csv`);
    writeFileSync(file, `id,recipient,amount\n${rows.join("")}`);
    const command = ["payout", file, `--from=${this.sender}`, "--plain-ids", `--results=${file}.results`];
    const controlOptions = ["--currency=USD", `--count=${ROW_COUNT}`, `--total=${(total / 100).toFixed(2)}`];
    return [...command, ...controlOptions];
  }

  /** Returns whether every command succeeded within the timeout. */
  private async repeatPayouts(payouts: Payout[], signal: AbortSignal): Promise<boolean> {
    const { cluster, writeEvent } = this.controller;
    let areAllPaid = true;
    await visitConcurrently(payouts, CONCURRENCY, async ({ file, command, run: { start_ms, end_ms } }) => {
      const dryRunCommand = [...command, "--dry-run"];
      const dryRun = await this.retryCommand(dryRunCommand, () => cluster.runCommand(dryRunCommand, signal));
      const is_already_paid = dryRun?.output.is_already_paid === true;
      if (dryRun) writeEvent({ kind: "payout_recheck", file, start_ms, end_ms, is_already_paid });
      if (!(await this.payFile(command, signal))) areAllPaid = false;
    });
    return areAllPaid;
  }

  private payFile(command: string[], signal: AbortSignal): Promise<TimedResult | undefined> {
    const { cluster } = this.controller;
    const runInterrupted = () =>
      cluster.runCommand(command, AbortSignal.timeout(this.random.drawInteger(1, INTERRUPTION_DELAY_MAX_MS)));
    return this.retryCommand(command, async () => {
      await runInterrupted();
      const [result] = await Promise.all([cluster.runCommand(command, signal), runInterrupted()]);
      return result;
    });
  }

  /** Calls `runCommand` until it succeeds. After the timeout, writes a failed assertion and returns undefined. */
  private async retryCommand(
    command: string[],
    runCommand: () => Promise<CommandResult>,
  ): Promise<TimedResult | undefined> {
    let run: TimedResult | undefined;
    const is_satisfied = await waitUntil(async () => {
      const start_ms = getTimeMs();
      run = { ...(await runCommand()), start_ms, end_ms: getTimeMs() };
      return run.isSuccess;
    }, this.timeoutMs);
    const description = `proofledger ${command.join(" ")} must succeed within the timeout: ${JSON.stringify(run?.output)}`;
    this.controller.writeEvent({ kind: "assertion", check: "tools", is_satisfied, description });
    return is_satisfied ? run : undefined;
  }
}
