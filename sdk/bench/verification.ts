import { bls12_381 } from "@noble/curves/bls12-381";

import { genesisCodec, voteCodec } from "../src/format/chain.js";
import { encodeValue, parseFile } from "../src/format/codec.js";
import { hashForSigning } from "../src/format/hash.js";
import { type Receipt, Verifier } from "../src/index.js";
import { vectors } from "../test/support/vectors.js";
import { measure } from "./measure.js";

const voteCiphersuite = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
const validatorCount = 4000;
const { G1, longSignatures } = bls12_381;

/** Validator `i` has the secret key `i + 1`. */
function createGenesis() {
  const genesis = parseFile(genesisCodec, vectors.genesis, "genesis");
  const [template] = genesis.membership.validators;
  if (template === undefined) throw new Error("the test vectors have no validator");
  let key = G1.Point.ZERO;
  genesis.membership.validators = Array.from({ length: validatorCount }, () => {
    key = key.add(G1.Point.BASE);
    return { ...template, voting_key: G1.Point.fromAffine(key.toAffine()).toHex(true) };
  });
  return genesis;
}

/** Returns a published receipt, signed again by a random 70% of the validators. */
function createReceipt(chainId: string, round: number): Receipt {
  const receipt = structuredClone(vectors.receipts[0]?.receipt) as Receipt;
  const { certificate } = receipt.proof.finality;
  certificate.vote.rank.round = String(round);
  const bitmap = Buffer.alloc(validatorCount / 8);
  let secretSum = 0n;
  for (let index = 0; index < validatorCount; index++) {
    if (Math.random() > 0.7) continue;
    bitmap.writeUInt8(bitmap.readUInt8(index >> 3) | (1 << (index % 8)), index >> 3);
    secretSum += BigInt(index + 1);
  }
  const message = longSignatures.hash(
    hashForSigning("vote", chainId, encodeValue(voteCodec, certificate.vote)),
    voteCiphersuite,
  );
  const signature = longSignatures.Signature.toHex(message.multiplyUnsafe(secretSum));
  certificate.aggregate = { signers: { bits: bitmap.toString("hex") }, signature };
  return receipt;
}

export async function benchmarkVerification(): Promise<void> {
  const verifier = new Verifier({ genesis: createGenesis() });
  const createReceipts = (count: number) =>
    Array.from({ length: count }, (_, round) => createReceipt(verifier.chainId, round));
  const verifyAll = (name: string, receipts: Receipt[]) =>
    measure(name, receipts.length, async () => {
      for (const receipt of receipts) await verifier.verifyReceipt(receipt);
    });
  await verifyAll("first receipt, 4,000 validators", createReceipts(1));
  await verifyAll("next certificates, with some new keys", createReceipts(5));
  const receipts = createReceipts(20);
  await verifyAll("later certificates", receipts);
  await verifyAll("receipt with a cached certificate", Array<Receipt>(5000).fill(receipts[0] as Receipt));
}
