// The evidence that a block was current after the client chose a random challenge. See docs/reference/formats.md.

import { createPublicKey, verify } from "node:crypto";

import { VerificationError } from "../errors.js";
import { hashHeader, type Header, headerCodec } from "../format/chain.js";
import {
  bytes32,
  defineFixedBytes,
  defineList,
  defineStructure,
  encodeValue,
  uint32,
  uint64,
  type ValueOf,
} from "../format/codec.js";
import { hashBytes, hashForSigning } from "../format/hash.js";
import { listHolders, type Membership } from "../format/membership.js";
import { registryProofCodec } from "../format/registry.js";
import { PartialTree } from "./merkle.js";

const signedHeadCodec = defineStructure({
  holder_index: uint32,
  height: uint64,
  change_height: uint64,
  signature: defineFixedBytes(64),
});

export const certifiedHeadCodec = defineStructure({
  registry: registryProofCodec,
  certificate: defineStructure({
    challenge_count: uint32,
    challenge_index: uint32,
    siblings: defineList(bytes32),
    heads: defineList(signedHeadCodec),
  }),
  ancestors: defineList(headerCodec),
});
export type CertifiedHead = ValueOf<typeof certifiedHeadCodec>;

export const headClaimCodec = defineStructure({
  challenge_root: bytes32,
  height: uint64,
  header_hash: bytes32,
  change_height: uint64,
});

/** The DER encoding of an Ed25519 public key up to its point (RFC 8410). */
const spkiPrefix = "302a300506032b6570032100";

export function hashChallenge(challenge: string): string {
  return hashBytes("read challenge", Buffer.from(challenge, "hex"));
}

/** Returns the number of holders that shares an honest one with every release quorum. */
export function computeReadCount(membership: Membership): number {
  const holderCount = listHolders(membership).size;
  const faultCount = Math.floor((holderCount - 1) / 3);
  return holderCount + faultCount - Math.floor((holderCount + faultCount) / 2);
}

/**
 * Throws unless a read quorum has signed `challenge`, each holder with the registry's block or one of its ancestors as its last
 * final header. That block must be verified, and name `membership` as the next one.
 */
export function verifyReadCertificate(
  chainId: string,
  membership: Membership,
  challenge: string,
  { registry, certificate, ancestors }: CertifiedHead,
): void {
  const header = registry.finality.headers[0] as Header;
  const headerHashes = listChainHashes(header, ancestors);
  const { challenge_count: leafCount, challenge_index: leafIndex, siblings, heads } = certificate;
  const { root } = new PartialTree(leafCount, [leafIndex], [hashChallenge(challenge)], siblings);
  const unusedKeys = listHolders(membership);
  const readCount = computeReadCount(membership);
  if (heads.length < readCount) throw createError(`has ${heads.length} heads, expected at least ${readCount}`);
  for (const { holder_index: index, height, change_height: changeHeight, signature } of heads) {
    const [key, headerHash] = [unusedKeys.get(index), headerHashes.get(height)];
    if (key === undefined) throw createError(`has signer ${index}, which is repeated or no holder`);
    unusedKeys.delete(index);
    if (headerHash === undefined) throw createError(`has head ${height}, which is no ancestor of ${header.height}`);
    if (BigInt(changeHeight) > BigInt(header.height))
      throw createError(`shows that block ${changeHeight} may end the epoch`);
    const claim = { challenge_root: root, height, header_hash: headerHash, change_height: changeHeight };
    const message = hashForSigning("signed head", chainId, encodeValue(headClaimCodec, claim));
    const publicKey = createPublicKey({ key: Buffer.from(spkiPrefix + key, "hex"), format: "der", type: "spki" });
    if (!verify(null, message, publicKey, Buffer.from(signature, "hex")))
      throw createError(`has no signature of holder ${index} for this challenge and block ${height}`);
  }
}

/** Returns the hashes of `header` and of its `ancestors`, by height. */
function listChainHashes(header: Header, ancestors: Header[]): Map<string, string> {
  const hashes = new Map([[header.height, hashHeader(header)]]);
  let child = header;
  for (const parent of [...ancestors].reverse()) {
    if (hashHeader(parent) !== child.parent_hash) throw createError(`lacks the parent of block ${child.height}`);
    hashes.set(parent.height, child.parent_hash);
    child = parent;
  }
  return hashes;
}

function createError(fault: string): VerificationError {
  return new VerificationError("proof_invalid", `the read certificate ${fault}`);
}
