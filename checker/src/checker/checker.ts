import type { Chain } from "../format/chain.js";
import type { HistoryEvent } from "../history.js";
import { checkPermanentAnswers, checkStaleness } from "./answer-checks.js";
import { checkAccess, checkRetention, checkStatuses } from "./api-checks.js";
import { checkAgreement, checkAssertions, checkAvailability, checkFreshness, checkRecovery } from "./chain-checks.js";
import { checkCosignatures, checkFreezing, checkRoles, checkSupply } from "./currency-checks.js";
import { checkCopies, checkReadiness, checkShardCopies } from "./disk-checks.js";
import { checkHalt, lacksCustody, lacksProof, lacksQuorum } from "./halt-checks.js";
import { checkStatements, checkStream } from "./listing-checks.js";
import { checkMembership } from "./membership-checks.js";
import { checkConservation, checkPayouts, checkReplay } from "./model-checks.js";
import { Observations } from "./observations.js";
import { checkNegativeAnswers, checkPendingResults, checkRefusalReasons } from "./outcome-checks.js";
import { checkResolution, checkSingleOutcome, checkValidity } from "./outcome-checks.js";
import { findInvalidCertificates } from "./signatures.js";
import { checkDates, checkReportedGaps } from "./time-checks.js";
import { type FinalityGap, measureFinalityGaps } from "./timeline.js";
import { describeExchange, Verdict } from "./verdict.js";

export interface CheckerSettings {
  clockSkewMs: number;
  threadCount: number;
}

/** docs/history-checker.md states the promise of each. */
export type CheckName = keyof ReturnType<typeof runChecks>;

export interface Report {
  isSuccess: boolean;
  verdicts: Record<CheckName, Verdict>;
  gaps: FinalityGap[];
}

function runChecks(observations: Observations) {
  const runCheck = <Rest extends unknown[]>(
    check: (observations: Observations, verdict: Verdict, ...rest: Rest) => void,
    ...rest: Rest
  ) => {
    const verdict = new Verdict();
    check(observations, verdict, ...rest);
    return verdict;
  };
  return {
    evidence: observations.evidenceVerdict,
    "single-outcome": runCheck(checkSingleOutcome),
    "negative-answers": runCheck(checkNegativeAnswers),
    "refusal-reasons": runCheck(checkRefusalReasons),
    "permanent-answers": runCheck(checkPermanentAnswers),
    freshness: runCheck(checkFreshness),
    staleness: runCheck(checkStaleness),
    replay: runCheck(checkReplay),
    conservation: runCheck(checkConservation),
    supply: runCheck(checkSupply),
    cosignatures: runCheck(checkCosignatures),
    roles: runCheck(checkRoles),
    freezing: runCheck(checkFreezing),
    agreement: runCheck(checkAgreement),
    validity: runCheck(checkValidity),
    membership: runCheck(checkMembership),
    statuses: runCheck(checkStatuses),
    statements: runCheck(checkStatements),
    stream: runCheck(checkStream),
    dates: runCheck(checkDates),
    access: runCheck(checkAccess),
    retention: runCheck(checkRetention),
    payouts: runCheck(checkPayouts),
    "halt-without-quorum": runCheck(checkHalt, lacksQuorum),
    "halt-without-custody": runCheck(checkHalt, lacksCustody),
    "halt-without-proof": runCheck(checkHalt, lacksProof),
    "pending-results": runCheck(checkPendingResults),
    resolution: runCheck(checkResolution),
    availability: runCheck(checkAvailability),
    copies: runCheck(checkCopies),
    "shard-copies": runCheck(checkShardCopies),
    readiness: runCheck(checkReadiness),
    recovery: runCheck(checkRecovery),
    "reported-gap": runCheck(checkReportedGaps),
    tools: runCheck(checkAssertions, "tools"),
  };
}

async function checkSignatures(observations: Observations, threadCount: number): Promise<void> {
  const { chain, evidenceVerdict } = observations;
  const certificates = [...observations.certificates.values()].map(({ certificate }) => certificate);
  const memberships = observations.epochs.all.map((epoch) => epoch.membership);
  const invalidCertificates = await findInvalidCertificates({ chain, memberships, certificates }, threadCount);
  const invalidKeys = new Set(invalidCertificates.map((certificate) => JSON.stringify(certificate)));
  for (const [key, { exchange }] of observations.certificates) {
    evidenceVerdict.expect(!invalidKeys.has(key), () => `${describeExchange(exchange)}: the BLS signature is invalid`);
  }
  evidenceVerdict.note = `${certificates.length} certificates`;
}

export async function checkHistory(chain: Chain, events: HistoryEvent[], settings: CheckerSettings): Promise<Report> {
  const observations = new Observations(chain, events, settings.clockSkewMs);
  await checkSignatures(observations, settings.threadCount);
  const verdicts = runChecks(observations);
  const isSuccess = Object.values(verdicts).every((verdict) => verdict.violationCount === 0);
  return { isSuccess, verdicts, gaps: measureFinalityGaps(observations) };
}

function formatVerdict([name, { caseCount, violationCount, violations, note }]: [string, Verdict]): string[] {
  const passedResult = caseCount > 0 ? "held" : "not exercised";
  const result = violationCount > 0 ? `VIOLATED ${violationCount}` : passedResult;
  const row = `${name.padEnd(22)}${result.padEnd(16)}${String(caseCount).padStart(8)}  ${note}`;
  return [row.trimEnd(), ...violations.map((violation) => `    ${violation}`)];
}

export function formatReport({ isSuccess, verdicts, gaps }: Report): string {
  return [
    "Duration ms  Longest gap ms  Fault",
    ...gaps.map((gap) => `${String(gap.durationMs).padStart(11)}${String(gap.gapMs).padStart(16)}  ${gap.name}`),
    "",
    `${"Check".padEnd(22)}${"Verdict".padEnd(19)}Cases`,
    ...Object.entries(verdicts).flatMap(formatVerdict),
    "",
    isSuccess ? "No promise was violated." : "A promise was violated.",
  ].join("\n");
}
