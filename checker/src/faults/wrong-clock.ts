import { existsSync } from "node:fs";
import { fileURLToPath } from "node:url";

const LIBRARY_FILE = fileURLToPath(
  new URL("../../../../build/release/tests/faults/libclock_offset.so", import.meta.url),
);
const OFFSET_DAYS = { "advance-clock": 365, "rewind-clock": -6 };
export type ClockAction = keyof typeof OFFSET_DAYS;

export function isClockAction(action: string): action is ClockAction {
  return action in OFFSET_DAYS;
}

/** Returns the variables that shift a process's wall clock. */
export function createClockEnvironment(action: ClockAction): NodeJS.ProcessEnv {
  // The dynamic loader would ignore a missing library.
  if (!existsSync(LIBRARY_FILE)) throw new Error(`${action} needs ${LIBRARY_FILE}`);
  return { LD_PRELOAD: LIBRARY_FILE, PROOFLEDGER_CLOCK_OFFSET_SECONDS: String(86_400 * OFFSET_DAYS[action]) };
}
