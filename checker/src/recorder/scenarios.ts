import { createRange } from "../support/collections.js";
import type { Random } from "../support/random.js";
import { getTimeMs, sleep } from "../support/time.js";

export type WeightedScenario = [number, () => Promise<unknown>];

const SCENARIO_COUNT_MAX = 300;

/** Starts random scenarios at a fixed rate. Returns once `signal` is aborted and all have ended. */
export async function runScenarios(
  weightedScenarios: WeightedScenario[],
  scenariosPerSecond: number,
  random: Random,
  signal: AbortSignal,
): Promise<void> {
  const scenarios = weightedScenarios.flatMap(([weight, scenario]) => createRange(weight).map(() => scenario));
  const running = new Set<Promise<unknown>>();
  for (let dueMs = getTimeMs(); !signal.aborted; dueMs += 1000 / scenariosPerSecond) {
    await sleep(Math.max(0, dueMs - getTimeMs()));
    if (running.size >= SCENARIO_COUNT_MAX) continue;
    const scenario: Promise<unknown> = random
      .drawElement(scenarios)()
      .then(() => running.delete(scenario));
    running.add(scenario);
  }
  await Promise.all(running);
}
