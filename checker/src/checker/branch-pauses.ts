// The sweep reads block descriptors only after the last restore, so the branches before it have none.
import type { Observations } from "./observations.js";

type BlockTimes = Pick<Observations, "headers" | "headersByHeight" | "pausedMsByHeight">;

function findHeaderHash({ headers, headersByHeight }: BlockTimes, height: number): string | undefined {
  const header = headersByHeight.get(height);
  return header && headers.get(header)?.hash;
}

/**
 * Gives each block of `branch` its paused time in `finalChain`, which also selects the rules of version 4. A lost block
 * gets that of the last surviving block.
 */
export function copyPauses(finalChain: BlockTimes, branch: BlockTimes): void {
  let pausedMs: number | undefined;
  for (const height of [...branch.headersByHeight.keys()].sort((a, b) => a - b)) {
    if (findHeaderHash(branch, height) === findHeaderHash(finalChain, height)) {
      pausedMs = finalChain.pausedMsByHeight.get(height) ?? pausedMs;
    }
    if (pausedMs !== undefined) branch.pausedMsByHeight.set(height, pausedMs);
  }
}
