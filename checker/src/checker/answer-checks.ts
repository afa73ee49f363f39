// Checks of answers against what was final in real time, and against everything that happened later.
import type { TransactionResponse } from "../format/api.js";
import { isOccupied, servesClients } from "../format/membership.js";
import type { Exchange } from "../history.js";
import { groupBy } from "../support/collections.js";
import { describeOutcome, type Observations } from "./observations.js";
import { findWalletOpenings, listKeyPeriods, listSubmissions, listUnknownAccountAnswers } from "./outcome-checks.js";
import { createOrderingTimeBound, createReleaseFloor, createTimestampBound, HeightTimeline } from "./timeline.js";
import { describeExchange, type Verdict } from "./verdict.js";

/** A holder stops serving 2 s after its last confirmation. The rest allows for that confirmation's own delay. */
const STATUS_AGE_MAX_MS = 4000;

/** Returns a function that gives the height which over half of the holders had reported from their state before a time. */
function createMajorityFloor({ claims, epochs, clockSkewMs }: Observations): (timeMs: number) => number {
  const stateClaims = claims.filter(
    ({ exchange: { node, request } }) => node.startsWith("producer-") && request.type !== "header",
  );
  const claimsByNode = groupBy(stateClaims, (claim) => claim.exchange.node);
  const timelines = [...claimsByNode.values()].map((group) => new HeightTimeline(group));
  const holderCount = Math.max(...epochs.all.map(({ membership }) => membership.producers.filter(isOccupied).length));
  return (timeMs) =>
    timelines.map((timeline) => timeline.getHeightBefore(timeMs - clockSkewMs)).sort((a, b) => b - a)[
      Math.floor(holderCount / 2)
    ] ?? 0;
}

/** Returns each answer about the current state, with the highest height at which it is true. */
function listStateAnswers(observations: Observations): { exchange: Exchange; height: number }[] {
  const openings = findWalletOpenings(observations);
  const keyPeriods = listKeyPeriods(observations);
  const getHeightBeforeOpening = (id: number) => (openings.get(id)?.height ?? Infinity) - 1;
  const refusals = listSubmissions(observations).flatMap(({ exchange, signed: { transaction }, response }) => {
    if (response.code === "unknown_sender") return [{ exchange, height: getHeightBeforeOpening(transaction.sender) }];
    const period = keyPeriods.get(transaction.sender)?.find(({ key }) => key === transaction.public_key);
    const isCurrentKeyRefused = response.code === "wrong_key" && period?.lastHeight === Infinity;
    return isCurrentKeyRefused ? [{ exchange, height: period.firstHeight - 1 }] : [];
  });
  // A receipt is true at any later time.
  const claims = observations.claims.filter(
    ({ isLatest, exchange }) =>
      isLatest && servesClients(exchange.node) && !(exchange.body as TransactionResponse).receipt,
  );
  return [...claims, ...refusals, ...listUnknownAccountAnswers(observations)];
}

/**
 * A read reflects every receipt and state that any honest holder gave before the request. A status is no read, and only
 * has to keep up with most holders.
 */
export function checkStaleness(observations: Observations, verdict: Verdict): void {
  const getMajorityFloor = createMajorityFloor(observations);
  const timeline = new HeightTimeline(observations.claims);
  const getReleaseFloor = createReleaseFloor(observations);
  let highestAgeMs = 0;
  for (const { exchange, height } of listStateAnswers(observations)) {
    const isStatus = exchange.request.type === "status";
    const floor = isStatus
      ? getMajorityFloor(exchange.start_ms - STATUS_AGE_MAX_MS)
      : Math.max(getMajorityFloor(exchange.start_ms), getReleaseFloor(exchange));
    const ageMs = Math.round(exchange.start_ms - timeline.getFirstReportMs(height + 1));
    if (!isStatus) highestAgeMs = Math.max(highestAgeMs, ageMs);
    const { code = "an answer" } = exchange.body as TransactionResponse;
    verdict.expect(
      height >= floor,
      () =>
        `${describeExchange(exchange)} gave ${code} of height ${height}, below ${floor} and outdated for ${ageMs} ms`,
    );
  }
  verdict.note = `reads were at most ${highestAgeMs} ms behind any node`;
}

/** No later block or rollback may change an answer that forbids a retry. */
export function checkPermanentAnswers(observations: Observations, verdict: Verdict): void {
  const outcomesByHash = new Map(observations.outcomes.map((outcome) => [outcome.record.transaction_hash, outcome]));
  const getOrderingTimeMin = createOrderingTimeBound(observations);
  const getTimestampBound = createTimestampBound(observations);
  const finalHeight = observations.getFinalHeight();
  for (const { exchange, signed, response } of listSubmissions(observations)) {
    const isRefused = exchange.status === 422 || exchange.status === 400;
    if (!isRefused || (response.retryable ?? response.resubmit)) continue;
    const describeRefusal = () => `${describeExchange(exchange)} was refused permanently as ${response.code ?? ""}`;
    const outcome = outcomesByHash.get(signed.hash);
    verdict.expect(!outcome, () => `${describeRefusal()}, but has ${outcome ? describeOutcome(outcome) : ""}`);
    if (response.code !== "expired") continue;
    const expiryHeight = Number(signed.transaction.expiry_height);
    const expiryTimeMs = Number(signed.transaction.expiry_time_ms ?? 0);
    const answerMs = exchange.end_ms + observations.clockSkewMs;
    const mayBeExpiredByHeight = getOrderingTimeMin(expiryHeight) <= answerMs;
    if (expiryTimeMs === 0) {
      verdict.expect(
        mayBeExpiredByHeight,
        () => `${describeRefusal()}, but the final block ${expiryHeight} was ordered later`,
      );
    } else {
      verdict.expect(
        (mayBeExpiredByHeight && expiryHeight <= finalHeight) || getTimestampBound(exchange, expiryTimeMs) <= answerMs,
        () => `${describeRefusal()}, but no final block had a timestamp above expiry_time_ms ${expiryTimeMs} yet`,
      );
    }
  }
  for (const { exchange, height } of listUnknownAccountAnswers(observations)) {
    if ((exchange.body as TransactionResponse).retryable) continue;
    verdict.expect(
      height === Infinity,
      () => `${describeExchange(exchange)} gave a permanent 404 for an account that was opened`,
    );
  }
}
