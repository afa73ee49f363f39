import { existsSync } from "node:fs";
import { fileURLToPath } from "node:url";

const LIBRARY_FILE = fileURLToPath(
  new URL("../../../../build/release/tests/faults/libsystem_faults.so", import.meta.url),
);
const OFFSET_DAYS = { "advance-clock": 365, "rewind-clock": -6 };
export type ClockAction = keyof typeof OFFSET_DAYS;

export function isClockAction(action: string): action is ClockAction {
  return action in OFFSET_DAYS;
}

function createEnvironment(variables: NodeJS.ProcessEnv): NodeJS.ProcessEnv {
  // The dynamic loader would ignore a missing library.
  if (!existsSync(LIBRARY_FILE)) throw new Error(`${LIBRARY_FILE} is missing; build the target programs`);
  return { LD_PRELOAD: LIBRARY_FILE, ...variables };
}

export function createClockEnvironment(action: ClockAction): NodeJS.ProcessEnv {
  return createEnvironment({ PROOFLEDGER_CLOCK_OFFSET_SECONDS: String(86_400 * OFFSET_DAYS[action]) });
}

/** Each sync of a process with these variables takes a second while `triggerFile` exists. */
export function createSyncDelayEnvironment(triggerFile: string): NodeJS.ProcessEnv {
  return createEnvironment({ PROOFLEDGER_SYNC_DELAY_FILE: triggerFile });
}
