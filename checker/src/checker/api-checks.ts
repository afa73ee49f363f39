// Checks of statuses, pruned answers and tokens, from docs/openapi.yaml, docs/operate/retention.md and docs/operate/access-control.md.
import type { OutcomePage, TransactionResponse } from "../format/api.js";
import { STATE_REFUSALS } from "../format/api.js";
import { parseNodeIndex } from "../format/membership.js";
import { isOnStatement } from "../format/statement.js";
import { SCOPED_ACCOUNT_ID } from "../history.js";
import type { Observations } from "./observations.js";
import { createOrderingTimeBound } from "./timeline.js";
import { describeExchange, formatCounts, type Verdict } from "./verdict.js";

const RESUBMIT_BY_STATUS = new Map([
  ["unknown", true],
  ["pending", false],
  ["final", false],
  ["expired", true],
  ["conflict", false],
]);
const RETRYABLE_REFUSALS = [
  "overloaded",
  "not_ready",
  "nonce_ranges_full",
  "quota_exceeded",
  "pruned",
  "awaiting_finality",
  ...STATE_REFUSALS,
];

/** Returns whether the transaction with `hash` is a governance change that was not ordered after `timeMs`. */
function mayBeVoidChange(observations: Observations, hash: string, timeMs: number): boolean {
  const { kind } = observations.getSubmittedTransaction(hash).transaction.operation;
  if (kind !== "change_membership" && kind !== "change_registry") return false;
  const outcome = observations.outcomes.find(({ record }) => record.transaction_hash === hash);
  return !outcome || createOrderingTimeBound(observations)(outcome.height) <= timeMs + observations.clockSkewMs;
}

export function checkStatuses(observations: Observations, verdict: Verdict): void {
  const statuses: string[] = [];
  for (const exchange of observations.exchanges) {
    const { request } = exchange;
    const { status, resubmit, code = "", finalized_height: height = 0 } = exchange.body as TransactionResponse;
    if (
      (request.type !== "submit" && request.type !== "lookup" && request.type !== "payment") ||
      typeof status !== "string"
    )
      continue;
    statuses.push(status);
    const describe = (problem: string) => () =>
      `${describeExchange(exchange)} gave ${status} ${code} at height ${height}, ${problem}`;
    const expected = status === "refused" ? RETRYABLE_REFUSALS.includes(code) : RESUBMIT_BY_STATUS.get(status);
    const hash = request.transaction_hash;
    const isVoidLookup =
      request.type !== "submit" &&
      expected === true &&
      resubmit === false &&
      hash !== undefined &&
      mayBeVoidChange(observations, hash, exchange.end_ms);
    verdict.expect(
      expected !== undefined && (resubmit === expected || isVoidLookup),
      describe(`with resubmit ${String(resubmit)}`),
    );
    const expiryHeight = hash ? Number(observations.getSubmittedTransaction(hash).transaction.expiry_height) : Infinity;
    if (status === "expired") verdict.expect(height >= expiryHeight, describe(`before the expiry at ${expiryHeight}`));
    if (status === "unknown" && request.type === "lookup") {
      verdict.expect(height <= expiryHeight, describe(`after the expiry at ${expiryHeight}`));
    }
  }
  verdict.note = formatCounts(statuses);
}

/** That a pruned nonce is never `unknown` follows from `negative-answers`, and that copies remain from `availability`. */
export function checkRetention(observations: Observations, verdict: Verdict): void {
  const memberships = observations.epochs.all.map((epoch) => epoch.membership);
  const archives = memberships.flatMap(({ producers }) => producers.filter((holder) => holder.is_archive));
  for (const exchange of observations.exchanges) {
    if (exchange.status !== 410 || !exchange.node.startsWith("producer-")) continue;
    const isArchive = memberships.every(({ producers }) => producers[parseNodeIndex(exchange.node)]?.is_archive);
    verdict.expect(!isArchive, () => `${describeExchange(exchange)}: an archive has pruned`);
    const { detail } = exchange.body as { detail?: string };
    if (detail === undefined) continue;
    const namesArchive = archives.some(({ address }) => detail.includes(address));
    verdict.expect(namesArchive, () => `${describeExchange(exchange)} names no archive: ${detail}`);
  }
}

/** A node that is not ready or overloaded may say so before it looks at the token. */
const DENIAL_STATUSES = [401, 403, 429, 503];

export function checkAccess(observations: Observations, verdict: Verdict): void {
  let permittedCount = 0;
  for (const exchange of observations.exchanges) {
    const { request, status, body } = exchange;
    if (request.type !== "probe") continue;
    const describe = () => `${describeExchange(exchange)} gave ${status}: ${JSON.stringify(body).slice(0, 300)}`;
    if (!request.is_permitted) {
      verdict.expect(DENIAL_STATUSES.includes(status), describe);
      continue;
    }
    const { outcomes = [], receipts } = body as Partial<OutcomePage>;
    const records = receipts?.proofs.flatMap((proof) => proof.records) ?? [];
    const isInScope =
      outcomes.every((entry) => isOnStatement(entry, SCOPED_ACCOUNT_ID)) &&
      records.every((record) => outcomes.some((entry) => entry.transaction_hash === record.transaction_hash));
    verdict.expect(status !== 401 && status !== 403 && isInScope, describe);
    if (status === 200) permittedCount++;
  }
  if (verdict.caseCount > 0) verdict.note = `${permittedCount} answers within a token's scope`;
}
