import { VerificationError } from "../errors.js";
import { hashAccountBase, hashAccountLeaf, type IdProof, type IdStatus } from "../format/account.js";
import { attemptMax } from "../format/payment-id.js";
import type { ChainVerifier, HandoverSource } from "./chain-verifier.js";
import { PartialIdTrie } from "./id-trie.js";
import { verifyNonceTree } from "./nonce-tree.js";
import { verifyAccountLeaf } from "./proofs.js";

export const idSectionType = 0;

/** The states of ids whose proof was verified. A later block can have used an id that is `unused` or `failed`. */
export interface FinalIds {
  accountId: number;
  height: number;
  /** The last used attempt of each id, or attempt 0 with the state `unused`. */
  statuses: IdStatus[];
  proof: IdProof;
}

export async function verifyIdProof(chain: ChainVerifier, idProof: IdProof, source: HandoverSource): Promise<FinalIds> {
  const { proof, finality } = idProof;
  const { base_hash: baseHash, sections = [], account, statuses } = proof;
  const header = await chain.verifyFinality(finality, source);
  // Without a section, the base hash is the leaf, so any account's extended leaf could pass for it.
  if (
    sections.length === 0 &&
    (account === undefined || hashAccountBase(account, verifyNonceTree(account)) !== baseHash)
  ) {
    throw new VerificationError("proof_invalid", "the id proof has neither a section nor the account of its base_hash");
  }
  verifyAccountLeaf(proof, hashAccountLeaf(baseHash, sections), header);
  const trie = new PartialIdTrie(proof.id_trie);
  if (trie.rootHash !== sections.find(({ type }) => type === idSectionType)?.hash) {
    throw new VerificationError(
      "proof_invalid",
      `id_trie is not section ${idSectionType} of account ${proof.account_id}`,
    );
  }
  const invalidIndex = statuses.findIndex((status) => !isLastAttempt(trie, status));
  if (invalidIndex >= 0)
    throw new VerificationError("proof_invalid", `id_trie does not show statuses[${invalidIndex}]`);
  return { accountId: proof.account_id, height: Number(header.height), statuses, proof: idProof };
}

function isLastAttempt(trie: PartialIdTrie, { id, attempt, state }: IdStatus): boolean {
  if (trie.getState({ id, attempt }) !== state) return false;
  if (state === "unused") return attempt === 0;
  return state !== "failed" || attempt === attemptMax || trie.getState({ id, attempt: attempt + 1 }) === "unused";
}
