// `GET /v1/blocks/HEIGHT` has no certificate, but the parent hashes of a later verified header prove its answer.

import { VerificationError } from "../errors.js";
import { hashHeader, type Header } from "../format/chain.js";
import type { Producer } from "../transport/producer.js";
import { headerReport } from "../transport/responses.js";

const concurrentHeaderCountMax = 32;

/** Returns a verified ancestor of `child`: the one at `heightMin`, or a higher one if that is more than a page away. */
export async function fetchAncestor(
  producer: Producer,
  child: Header,
  heightMin: number,
  timeoutMs: number,
): Promise<Header> {
  const length = Math.min(Number(child.height) - heightMin, concurrentHeaderCountMax);
  const paths = Array.from({ length }, (_, index) => `/v1/blocks/${Number(child.height) - 1 - index}`);
  const reports = await Promise.all(
    paths.map((path) => producer.sendRequest({ path, response: headerReport, timeoutMs })),
  );
  for (const { epoch, height, timestamp_ms, ...fields } of reports) {
    const header = { ...fields, epoch: String(epoch), height: String(height), timestamp_ms: String(timestamp_ms) };
    if (hashHeader(header) !== child.parent_hash)
      throw new VerificationError("proof_invalid", `${producer.url} returned a false parent of block ${child.height}`);
    child = header;
  }
  return child;
}
