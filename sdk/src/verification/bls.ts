import bls from "bls-eth-wasm";

type PublicKey = InstanceType<typeof bls.PublicKey>;

// Its ciphersuite is that of votes: BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_.
await bls.init(bls.BLS12_381);
// The subgroup checks are explicit below. A key's proof of possession includes its own, so only the sum needs one.
bls.verifyPublicKeyOrder(false);
bls.verifySignatureOrder(false);

export interface SignatureClaim {
  /** Distinct compressed keys, in hexadecimal, each with a checked proof of possession. */
  keys: string[];
  message: Uint8Array;
  signature: string;
}

/** Verifies aggregate signatures. Consecutive ones have similar signers, so it updates the previous sum of keys. */
export class AggregateVerifier {
  readonly #points = new Map<string, PublicKey>();
  #summedKeys = new Set<string>();
  #sum = new bls.PublicKey();

  /** Throws if a key or the signature is not a point of its curve. */
  verifySignature(claim: SignatureClaim): boolean {
    const signature = bls.deserializeHexStrToSignature(claim.signature);
    const sum = this.#sumKeys(claim.keys);
    const arePointsValid = [signature, sum].every((point) => !point.isZero() && point.isValidOrder());
    return arePointsValid && signature.serializeToHexStr() === claim.signature && sum.verify(signature, claim.message);
  }

  #sumKeys(keys: string[]): PublicKey {
    const keySet = new Set(keys);
    const sum = this.#sum.clone();
    for (const key of keySet) if (!this.#summedKeys.has(key)) sum.add(this.#getPoint(key));
    for (const key of this.#summedKeys) if (!keySet.has(key)) sum.add(this.#getPoint(negateKey(key)));
    this.#summedKeys = keySet;
    this.#sum = sum;
    return sum;
  }

  #getPoint(key: string): PublicKey {
    const point = this.#points.get(key) ?? bls.deserializeHexStrToPublicKey(key);
    if (point.isZero()) throw new Error(`voting key ${key} is the point at infinity`);
    this.#points.set(key, point);
    return point;
  }
}

/** The third bit of a compressed point is the sign of its y coordinate. */
function negateKey(key: string): string {
  return (parseInt(key.charAt(0), 16) ^ 0b0010).toString(16) + key.slice(1);
}
