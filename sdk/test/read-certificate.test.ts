import assert from "node:assert/strict";
import { test } from "node:test";

import { hashHeader, type Header } from "../src/format/chain.js";
import { ChainVerifier } from "../src/verification/chain-verifier.js";
import { type CertifiedHead, computeReadCount, verifyReadCertificate } from "../src/verification/read-certificate.js";
import { certifyRegistry, signHead, vectorGenesis, vectorRegistry, vectors } from "./support/vectors.js";

const { membership } = vectorGenesis;
const challenge = "ab".repeat(32);
const readCount = computeReadCount(membership);
const parent = vectorRegistry.finality.headers[0] as Header;
const createChild = (header: Header, timestampMs = "1"): Header => ({
  ...header,
  height: String(BigInt(header.height) + 1n),
  parent_hash: hashHeader(header),
  timestamp_ms: timestampMs,
});
const block = createChild(parent);

/** Returns a certificate of a read quorum for `block`. Holder 0 has signed `signedHeader`, and the others `block`. */
async function createHead(signedHeader = block, ancestors: Header[] = [], changeHeight = "0"): Promise<CertifiedHead> {
  const { certificate, registry } = await certifyRegistry(challenge);
  const heads = await Promise.all(
    Array.from({ length: readCount }, (_, index) =>
      index === 0 ? signHead(index, challenge, signedHeader, changeHeight) : signHead(index, challenge, block),
    ),
  );
  const finality = { ...registry.finality, headers: [block] };
  return { registry: { ...registry, finality }, certificate: { ...certificate, heads }, ancestors };
}

function assertRejected(head: CertifiedHead, message: RegExp, expectedChallenge = challenge) {
  const verifyHead = () => {
    verifyReadCertificate(vectors.chain_id, membership, expectedChallenge, head);
  };
  assert.throws(verifyHead, { code: "proof_invalid", message });
}

void test("the read quorum is that of the holders", () => {
  const createMembership = (length: number) => ({
    ...membership,
    producers: Array.from({ length }, () => membership.producers[0] ?? assert.fail()),
  });
  assert.deepEqual([4, 5, 7, 16].map(createMembership).map(computeReadCount), [3, 3, 5, 11]);
});

void test("a head may be an ancestor of the block, and only for its own challenge", async () => {
  const head = await createHead(parent, [parent], block.height);
  verifyReadCertificate(vectors.chain_id, membership, challenge, head);
  assertRejected(head, /no signature of holder 0/, "cd".repeat(32));
});

void test("a block below a head, on another branch, or before the end of an epoch is not current", async () => {
  assertRejected(await createHead(createChild(block)), /no ancestor/);
  assertRejected(await createHead(createChild(parent, "2")), /no signature of holder 0/);
  const otherParent = { ...parent, timestamp_ms: "2" };
  assertRejected(await createHead(otherParent, [otherParent]), /lacks the parent/);
  assertRejected(await createHead(block, [], createChild(block).height), /may end the epoch/);
});

void test("too few, repeated and unknown signers are no quorum", async () => {
  const head = await createHead();
  const others = head.certificate.heads.slice(1);
  const replaceHeads = (heads: typeof others) => ({ ...head, certificate: { ...head.certificate, heads } });
  assertRejected(replaceHeads(others), /expected at least/);
  assertRejected(replaceHeads([...others, ...others]), /repeated or no holder/);
  assertRejected(replaceHeads([...others, await signHead(1000, challenge, block)]), /repeated or no holder/);
});

void test("the last block of an epoch is certified by the holders of the next one", async () => {
  const handovers = vectors.account_proofs.find((vector) => vector.valid && vector.handovers?.length)?.handovers ?? [];
  const lastHeader = handovers[0]?.finality.headers[0] ?? assert.fail();
  const fetchEpoch = async (header: Header) =>
    (await new ChainVerifier(vectorGenesis).fetchNextMembership(header, () => Promise.resolve(handovers))).epoch;
  assert.deepEqual([await fetchEpoch(parent), await fetchEpoch(lastHeader)], ["0", "1"]);
});
