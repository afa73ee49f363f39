import { LostBlockError } from "../errors.js";
import { parseFile } from "../format/codec.js";
import { receiptCodec } from "../format/receipt.js";
import { FinalBlock, findLowestLock, isCertificateVoid } from "../verification/chain-head.js";
import { ChainVerifier } from "../verification/chain-verifier.js";
import { type FinalOutcome, verifyReceipt } from "../verification/proofs.js";
import type { Session } from "./session.js";

/** Verifies a saved receipt, and compares its header with that of the running chain. */
export async function confirmReceipt(session: Session, json: unknown): Promise<FinalOutcome> {
  // The receipt's hand-overs may be lost too, so the session's verifier must not learn them.
  const chain = new ChainVerifier(session.chain.genesis);
  const outcome = await verifyReceipt(chain, parseFile(receiptCodec, json, "receipt"));
  const block = new FinalBlock(outcome.receipt.proof.finality);
  const scope = session.createScope();
  const head = await session.tracker.fetchHead(scope);
  const { tracker } = session;
  if (!tracker.hasLostGeneration(outcome) && (await tracker.fetchHash(scope, block.height)) === block.hash)
    return outcome;
  const laterGenerations = head.generations.filter((generation) => isCertificateVoid(chain, block, [generation]));
  // A lost generation has taken its lock with it, and format 1 does not name its generation.
  const { generation } = outcome.transaction;
  const isGenerationKept = generation === "0" || head.generations.some(({ number }) => number === generation);
  const lockHeight = findLowestLock(laterGenerations);
  const lastCommonHeight = isGenerationKept || lockHeight === undefined ? lockHeight : 0;
  if (lastCommonHeight === undefined) tracker.reportConflict(block.finality);
  const cause =
    lastCommonHeight === undefined
      ? "No generation declares that loss"
      : `The last common height is ${lastCommonHeight}`;
  throw new LostBlockError(
    "receipt_lost",
    `the chain no longer has block ${block.height} of the receipt. ${cause}`,
    lastCommonHeight,
  );
}
