// The sweep reads block descriptors only after the last restore, so the branches before it have none.
import { isDeepStrictEqual } from "node:util";
import type { Observations } from "./observations.js";

type BlockTimes = Pick<Observations, "headersByHeight" | "pausedMsByHeight">;

/**
 * Gives each block of `branch` its paused time in `finalChain`, which also selects the rules of version 4. A lost block
 * gets that of the last surviving block.
 */
export function copyPauses(finalChain: BlockTimes, branch: BlockTimes): void {
  let pausedMs: number | undefined;
  for (const [height, header] of [...branch.headersByHeight].sort(([a], [b]) => a - b)) {
    if (isDeepStrictEqual(header, finalChain.headersByHeight.get(height))) {
      pausedMs = finalChain.pausedMsByHeight.get(height) ?? pausedMs;
    }
    if (pausedMs !== undefined) branch.pausedMsByHeight.set(height, pausedMs);
  }
}
