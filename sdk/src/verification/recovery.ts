// What verified certificates show about a restore of the cluster. It needs a recovery, which raises the view to the Unix
// time in units of 4 ms; see docs/halt-recovery.md.

import type { FinalityProof, Header } from "../format/chain.js";

const viewFloorUnitMs = 4n;

export interface ChainTime {
  timestampMs: bigint;
  /** See `ChainVerifier.getTime`. */
  highestView: bigint;
}

/** Returns the time of the last recovery, or one in 1970 if there was none. */
export function getRecoveryTimeMs(highestView: bigint): bigint {
  return highestView * viewFloorUnitMs;
}

/**
 * Returns whether a recovery may have raised the view to `highestView` after `earlier`. View changes alone do not
 * cover half the distance to the next view floor, which leaves the other half for the error of the clocks.
 */
export function hasRecoverySince(earlier: ChainTime, highestView: bigint): boolean {
  const increaseMs = getRecoveryTimeMs(highestView - earlier.highestView);
  return increaseMs > 0n && 2n * increaseMs > earlier.timestampMs - getRecoveryTimeMs(earlier.highestView);
}

/** On one chain, the certificate of a later view covers every final block. */
export function provesLoss({ certificate: { vote } }: FinalityProof, lost: FinalityProof): boolean {
  const { epoch, rank } = lost.certificate.vote;
  const isLater =
    vote.epoch === epoch ? BigInt(vote.rank.view) > BigInt(rank.view) : BigInt(vote.epoch) > BigInt(epoch);
  return isLater && BigInt(vote.justify_tip.height) < BigInt((lost.headers[0] as Header).height);
}

/** The blocks of one view are on one chain, so an intact block confirms the lower ones with the same key. */
export function getViewKey({ certificate: { vote } }: FinalityProof): string {
  return `${vote.epoch}/${vote.rank.view}`;
}

export function sortByDescendingHeight(proofs: Iterable<FinalityProof>): FinalityProof[] {
  return [...proofs].sort((left, right) => Number(right.headers[0]?.height) - Number(left.headers[0]?.height));
}
