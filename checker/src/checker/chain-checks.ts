// Checks of what nodes reported about the chain.
import type { Hex } from "../format/api.js";
import type { BlockSummary } from "../format/block-data.js";
import { hashHeader } from "../format/chain.js";
import { parseNodeIndex } from "../format/membership.js";
import { type Assertion, isConclusive } from "../history.js";
import { groupBy } from "../support/collections.js";
import type { Observations } from "./observations.js";
import { createHeightFloor } from "./timeline.js";
import { describeExchange, type Verdict } from "./verdict.js";

export const COPY_COUNT_MIN = 3;

/** A header also states its parent's hash, which links reports of different heights. */
export function checkAgreement(observations: Observations, verdict: Verdict): void {
  const known = new Map([[0, { hash: hashHeader(observations.chain.genesisHeader), source: "the genesis" }]]);
  const expectHash = (height: number, hash: Hex, describeSource: () => string) => {
    const first = known.get(height) ?? { hash, source: describeSource() };
    known.set(height, first);
    verdict.expect(
      first.hash === hash,
      () => `height ${height} is ${hash} for ${describeSource()}, and ${first.hash} for ${first.source}`,
    );
  };
  for (const [header, { hash, exchange }] of observations.headers) {
    const height = Number(header.height);
    expectHash(height, hash, () => describeExchange(exchange));
    if (height > 0) expectHash(height - 1, header.parent_hash, () => describeExchange(exchange));
  }
  verdict.note = `${known.size} heights`;
}

export function checkFreshness(observations: Observations, verdict: Verdict): void {
  const getHeightFloor = createHeightFloor(observations);
  for (const { height, exchange } of observations.claims.filter((claim) => claim.isLatest)) {
    const floor = getHeightFloor(exchange);
    verdict.expect(height >= floor, () => `${describeExchange(exchange)} answered at height ${height}, below ${floor}`);
  }
  for (const exchange of observations.exchanges) {
    if (exchange.request.type !== "header" || exchange.status !== 404) continue;
    const floor = getHeightFloor(exchange);
    verdict.expect(exchange.request.height > floor, () => `${describeExchange(exchange)} gave 404 at height ${floor}`);
  }
  verdict.note = `${observations.selectEvents("restart").length} restarts`;
}

export function checkAvailability(observations: Observations, verdict: Verdict): void {
  const { producers } = observations.epochs.findByHeight(Infinity).membership;
  const reads = observations
    .selectEvents("exchange")
    .flatMap((exchange) => (exchange.request.type === "block_data" ? [{ ...exchange, ...exchange.request }] : []));
  for (const [height, attempts] of groupBy(reads, (read) => read.height)) {
    const header = observations.headersByHeight.get(height);
    const domains = new Set<number | undefined>();
    for (const read of attempts.filter((attempt) => attempt.status === 200)) {
      const summary = read.body as BlockSummary;
      const isIntact =
        summary.ordering_id === header?.ordering_id &&
        summary.computed_data_root === summary.descriptor_data_root &&
        summary.transaction_count === header.transaction_count;
      if (isIntact) domains.add(producers[parseNodeIndex(read.node)]?.failure_domain);
      else verdict.expect(false, () => `${describeExchange(read)} gave data that matches no reported header`);
    }
    verdict.expect(
      domains.size >= COPY_COUNT_MIN,
      () => `block ${height} is served in ${domains.size} failure domains`,
    );
  }
}

export function checkAssertions(observations: Observations, verdict: Verdict, check: Assertion["check"]): void {
  for (const assertion of observations.selectEvents("assertion")) {
    if (assertion.check === check) verdict.expect(assertion.is_satisfied, () => assertion.description);
  }
}

/** After the faults, every node must answer every request of the sweep, at the latest on a retry. */
export function checkRecovery(observations: Observations, verdict: Verdict): void {
  checkAssertions(observations, verdict, "recovery");
  const sweep = observations.selectEvents("exchange").filter((exchange) => exchange.is_sweep);
  for (const attempts of groupBy(sweep, ({ node, request }) => node + JSON.stringify(request)).values()) {
    const isAnswered = attempts.some(({ request, status }) => isConclusive(request, status));
    verdict.expect(isAnswered, () =>
      attempts
        .slice(-1)
        .map((last) => `${describeExchange(last)} failed ${attempts.length} times: ${JSON.stringify(last.body)}`)
        .join(),
    );
  }
  if (sweep.length === 0) verdict.expect(false, () => "the history has no final sweep");
}
