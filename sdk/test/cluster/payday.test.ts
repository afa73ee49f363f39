import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";

import { packageDirectory, runProgram } from "../support/cluster.js";

interface Report {
  violations: Record<string, number>;
  checked: { outcomes: number; reads: number; payments: number };
  events: Record<string, number>;
}

const appCount = 200;

test("on a payday, apps get only right answers while a replica and the leader are killed", async () => {
  const options = `--apps ${appCount} --replicas 2 --client-processes 2 --node-cores 1 --seconds 4 --bench-rate 50`;
  const script = join(packageDirectory, "../bench/payday.py");
  const { stdout } = await runProgram("python3", ["-B", script, ...options.split(" ")]);
  const { violations, checked, events } = JSON.parse(stdout) as Report;
  assert.deepEqual(new Set(Object.values(violations)), new Set([0]));
  assert.deepEqual([checked.reads, checked.payments], [3 * appCount, 2 * appCount]);
  // Three credits and two payments for each app, and the credits of the payments to others.
  assert.ok(checked.outcomes > 6 * appCount);
  assert.ok((events.resumed_handshakes ?? 0) > appCount);
});
