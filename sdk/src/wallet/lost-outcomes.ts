// A restore of the cluster can lose the first rows of a batch while it waits for the others.

import { LedgerError, toError } from "../errors.js";
import { type FinalityProof, hashHeader, type Header } from "../format/chain.js";
import type { Session } from "../session.js";
import { getViewKey, hasRecoverySince, sortByDescendingHeight } from "../verification/recovery.js";

export interface LossCheckOptions {
  /** For each header query. None follows one that has timed out. */
  timeoutMs: number;
  /** Whether the batch may have ended before it read the certificate of a recovery. */
  hasFailed: boolean;
  /** Queries each block, because a rollback of all disks repeats views. */
  checksEachBlock: boolean;
}

/** Returns an error for each of `proofs` whose block is lost, or is in doubt and confirmed by no producer. */
export async function findLostProofs(
  session: Session,
  proofs: readonly FinalityProof[],
  { timeoutMs, hasFailed, checksEachBlock }: LossCheckOptions,
): Promise<Map<FinalityProof, Error>> {
  const errors = new Map<FinalityProof, Error>();
  const isLostByHash = new Map<string, boolean | undefined>();
  const intactViews = new Set<string>();
  let queryError: Error | undefined;
  for (const proof of sortByDescendingHeight(new Set(proofs))) {
    const viewKey = getViewKey(proof);
    if (intactViews.has(viewKey)) continue;
    const header = proof.headers[0] as Header;
    const hash = hashHeader(header);
    try {
      if (!isLostByHash.has(hash) && queryError === undefined)
        isLostByHash.set(hash, await session.isProofLost(proof, timeoutMs));
    } catch (error) {
      queryError = toError(error);
    }
    const isLost = isLostByHash.get(hash);
    const isInDoubt =
      (hasFailed && queryError !== undefined) || hasRecoverySince(session.chain.getTime(proof), session.highestView);
    if (isLost === false && !checksEachBlock) intactViews.add(viewKey);
    if (isLost === true) {
      errors.set(proof, new Error(`a restore of the cluster lost block ${header.height}, which had its outcome`));
    } else if (isLost === undefined && isInDoubt) {
      const message =
        `block ${header.height} had its outcome, but no producer confirms that the chain still has that block: ` +
        (queryError?.message ?? "its header is pruned");
      errors.set(proof, new LedgerError("answer_unconfirmed", message));
    }
  }
  return errors;
}
