// The BLS keys of docs/reference/formats.md.
import { bls12_381 } from "@noble/curves/bls12-381";
import { createHash, hkdfSync } from "node:crypto";
import type { Validator } from "./api.js";
import { formatHex, parseHex } from "./encoding.js";

const POSSESSION_DOMAIN = "BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
const KEY_MATERIAL_SIZE = 48;
const scheme = bls12_381.longSignatures;

type VotingKey = Pick<Validator, "voting_key" | "proof_of_possession">;

/** Applies the KeyGen of the IETF BLS signature draft to a node's seed. */
export function deriveVotingKey(seed: Uint8Array): VotingKey {
  const salt = createHash("sha256").update("BLS-SIG-KEYGEN-SALT-").digest();
  const info = Buffer.concat([Buffer.from("proofledger voting key"), Buffer.of(0, KEY_MATERIAL_SIZE)]);
  const material = hkdfSync("sha256", Buffer.concat([seed, Buffer.of(0)]), salt, info, KEY_MATERIAL_SIZE);
  const scalar = BigInt(`0x${formatHex(new Uint8Array(material))}`) % bls12_381.fields.Fr.ORDER;
  const secretKey = parseHex(scalar.toString(16).padStart(64, "0"));
  const voting_key = scheme.getPublicKey(secretKey).toHex(true);
  const proof = scheme.sign(scheme.hash(parseHex(voting_key, 48), POSSESSION_DOMAIN), secretKey);
  return { voting_key, proof_of_possession: scheme.Signature.toHex(proof) };
}

export function hasProofOfPossession({ voting_key, proof_of_possession }: VotingKey): boolean {
  try {
    return scheme.verify(proof_of_possession, scheme.hash(parseHex(voting_key, 48), POSSESSION_DOMAIN), voting_key);
  } catch {
    return false;
  }
}
