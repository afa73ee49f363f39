import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";

/** Runs worker processes that print "KEY POSITION" lines, and checks that they agree on each key's position. */
export class WorkerGroup {
  readonly positions = new Map<string, string>();

  constructor(
    private readonly scriptName: string,
    private readonly scriptArguments: string[],
  ) {}

  /** With `killLineCount`, the worker gets SIGKILL after that many lines. */
  async runWorker(killLineCount?: number): Promise<void> {
    const scriptPath = fileURLToPath(new URL(this.scriptName, import.meta.url));
    const child = spawn(process.execPath, [scriptPath, ...this.scriptArguments], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    const exit = once(child, "exit");
    let lineCount = 0;
    for await (const line of createInterface(child.stdout)) {
      const [key = "", position = ""] = line.split(" ");
      assert.equal(position, this.positions.get(key) ?? position, `two positions for ${key}`);
      this.positions.set(key, position);
      if (++lineCount === killLineCount) child.kill("SIGKILL");
    }
    const [exitCode, signal] = (await exit) as [number | null, string | null];
    assert.ok(exitCode === 0 || (killLineCount !== undefined && signal === "SIGKILL"), `exit ${exitCode ?? signal}`);
  }

  /** Runs `workerCount` workers at once. Each is killed and restarted for each of `killLineCounts`, and then finishes. */
  async runKilledWorkers(workerCount: number, killLineCounts: number[]): Promise<void> {
    const runRestartedWorker = async () => {
      for (const killLineCount of [...killLineCounts, undefined]) await this.runWorker(killLineCount);
    };
    await Promise.all(Array.from({ length: workerCount }, runRestartedWorker));
  }
}
