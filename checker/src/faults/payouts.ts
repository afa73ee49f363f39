// Pays files with `proofledger payout` while faults occur. Each file has an interrupted run and a concurrent one.
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { createRange, visitConcurrently } from "../support/collections.js";
import type { Random } from "../support/random.js";
import { sleep, waitUntil } from "../support/time.js";
import type { NodeController } from "./node-controller.js";

const GENESIS_BALANCE = 100_000_000;
const ROW_COUNT = 40;
const CONCURRENCY = 4;
const FILE_INTERVAL_MS = 2000;
const INTERRUPTION_DELAY_MAX_MS = 500;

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
   * Pays files until `hasEnded` returns true, and then writes the expected balances. After a restore, it first repeats every
   * file, as docs/payouts.md advises. `signal` terminates the commands.
   */
  async run(hasEnded: () => boolean, signal: AbortSignal): Promise<void> {
    const { cluster, writeEvent } = this.controller;
    const enableIds = async () =>
      (await cluster.runCommand(["wallet", "enable-ids", `--wallet=${this.sender}`], signal)).isSuccess;
    await waitUntil(enableIds, this.timeoutMs);
    const commands: string[][] = [];
    while (!hasEnded()) {
      commands.push(this.createFile(`payout-${commands.length}`));
      if (!(await this.payFiles(commands.slice(-1), signal))) return;
      await sleep(FILE_INTERVAL_MS);
    }
    if (this.controller.restoreCount > 0 && !(await this.payFiles(commands, signal))) return;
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
  private async payFiles(commands: string[][], signal: AbortSignal): Promise<boolean> {
    const { cluster, writeEvent } = this.controller;
    let areAllPaid = true;
    await visitConcurrently(commands, CONCURRENCY, async (command) => {
      const runInterrupted = () =>
        cluster.runCommand(command, AbortSignal.timeout(this.random.drawInteger(1, INTERRUPTION_DELAY_MAX_MS)));
      let output: unknown;
      const is_satisfied = await waitUntil(async () => {
        await runInterrupted();
        const [result] = await Promise.all([cluster.runCommand(command, signal), runInterrupted()]);
        output = result.output;
        return result.isSuccess;
      }, this.timeoutMs);
      const description = `proofledger ${command.join(" ")} must succeed within the timeout: ${JSON.stringify(output)}`;
      writeEvent({ kind: "assertion", check: "tools", is_satisfied, description });
      areAllPaid &&= is_satisfied;
    });
    return areAllPaid;
  }
}
