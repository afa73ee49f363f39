import type { Chain } from "../format/chain.js";
import type { HistoryEvent } from "../history.js";
import { copyPauses } from "./branch-pauses.js";
import { checkPermanentAnswers, checkStaleness } from "./answer-checks.js";
import { checkAccess, checkRetention, checkStatuses } from "./api-checks.js";
import { type AbandonedBranch, listRestores, selectBranch } from "./branches.js";
import { checkAgreement, checkAssertions, checkAvailability, checkFreshness, checkRecovery } from "./chain-checks.js";
import { checkCosignatures, checkFreezing, checkRoles, checkSupply } from "./currency-checks.js";
import { checkCopies, checkReadiness, checkShardCopies } from "./disk-checks.js";
import { checkHalt, lacksCustody, lacksProof, lacksQuorum } from "./halt-checks.js";
import { checkKeyAnswers, checkModes, checkObligations, checkSinglePayment } from "./key-checks.js";
import { checkStatements, checkStream } from "./listing-checks.js";
import { checkMembership } from "./membership-checks.js";
import { checkConservation, checkPayouts, checkReplay } from "./model-checks.js";
import { Observations } from "./observations.js";
import { checkNegativeAnswers, checkPendingResults, checkRefusalReasons } from "./outcome-checks.js";
import { checkResolution, checkSingleOutcome, checkValidity } from "./outcome-checks.js";
import { checkAddresses, checkCursors, checkGenerations } from "./restore-checks.js";
import { findInvalidCertificates } from "./signatures.js";
import { checkDates, checkReportedGaps } from "./time-checks.js";
import { type FinalityGap, measureFinalityGaps } from "./timeline.js";
import { describeExchange, Verdict } from "./verdict.js";

export interface CheckerSettings {
  clockSkewMs: number;
  threadCount: number;
}

/** docs/internals/history-checker.md states the promise of each. */
export type CheckName = keyof ReturnType<typeof createChecks>;

export interface Report {
  isSuccess: boolean;
  verdicts: Record<CheckName, Verdict>;
  gaps: FinalityGap[];
}

function createChecks(observations: Observations, branches: AbandonedBranch[]) {
  const bindCheck =
    <Rest extends unknown[]>(
      check: (observations: Observations, verdict: Verdict, ...rest: Rest) => void,
      ...rest: Rest
    ) =>
    () => {
      const verdict = new Verdict();
      check(observations, verdict, ...rest);
      return verdict;
    };
  return {
    evidence: () => observations.evidenceVerdict,
    "single-outcome": bindCheck(checkSingleOutcome),
    "single-payment": bindCheck(checkSinglePayment),
    "key-answers": bindCheck(checkKeyAnswers),
    modes: bindCheck(checkModes),
    obligations: bindCheck(checkObligations),
    generations: bindCheck(checkGenerations, branches),
    addresses: bindCheck(checkAddresses, branches),
    cursors: bindCheck(checkCursors, branches),
    "negative-answers": bindCheck(checkNegativeAnswers),
    "refusal-reasons": bindCheck(checkRefusalReasons),
    "permanent-answers": bindCheck(checkPermanentAnswers),
    freshness: bindCheck(checkFreshness),
    staleness: bindCheck(checkStaleness),
    replay: bindCheck(checkReplay),
    conservation: bindCheck(checkConservation),
    supply: bindCheck(checkSupply),
    cosignatures: bindCheck(checkCosignatures),
    roles: bindCheck(checkRoles),
    freezing: bindCheck(checkFreezing),
    agreement: bindCheck(checkAgreement),
    validity: bindCheck(checkValidity),
    membership: bindCheck(checkMembership),
    statuses: bindCheck(checkStatuses),
    statements: bindCheck(checkStatements),
    stream: bindCheck(checkStream),
    dates: bindCheck(checkDates),
    access: bindCheck(checkAccess),
    retention: bindCheck(checkRetention),
    payouts: bindCheck(checkPayouts),
    "halt-without-quorum": bindCheck(checkHalt, lacksQuorum),
    "halt-without-custody": bindCheck(checkHalt, lacksCustody),
    "halt-without-proof": bindCheck(checkHalt, lacksProof),
    "pending-results": bindCheck(checkPendingResults),
    resolution: bindCheck(checkResolution),
    availability: bindCheck(checkAvailability),
    copies: bindCheck(checkCopies),
    "shard-copies": bindCheck(checkShardCopies),
    readiness: bindCheck(checkReadiness),
    recovery: bindCheck(checkRecovery),
    "reported-gap": bindCheck(checkReportedGaps),
    tools: bindCheck(checkAssertions, "tools"),
  };
}

/** The checks that unknown receipts cannot make fail. Only these apply to an abandoned branch. */
const BRANCH_CHECKS: CheckName[] = [
  "evidence",
  "single-outcome",
  "key-answers",
  "modes",
  "negative-answers",
  "permanent-answers",
  "freshness",
  "staleness",
  "replay",
  "supply",
  "cosignatures",
  "roles",
  "freezing",
  "agreement",
  "statuses",
  "statements",
  "stream",
  "access",
];

/** `validKeys` has the certificates that another branch has verified, and receives those of this one. */
async function checkSignatures(observations: Observations, validKeys: Set<string>, threadCount: number): Promise<void> {
  const { chain, evidenceVerdict } = observations;
  const certificates = [...observations.certificates].flatMap(([key, { certificate }]) =>
    validKeys.has(key) ? [] : [certificate],
  );
  const memberships = observations.epochs.all.map((epoch) => epoch.membership);
  const invalidCertificates = await findInvalidCertificates({ chain, memberships, certificates }, threadCount);
  const invalidKeys = new Set(invalidCertificates.map((certificate) => JSON.stringify(certificate)));
  for (const [key, { exchange }] of observations.certificates) {
    evidenceVerdict.expect(!invalidKeys.has(key), () => `${describeExchange(exchange)}: the BLS signature is invalid`);
    if (!invalidKeys.has(key)) validKeys.add(key);
  }
  evidenceVerdict.note = `${observations.certificates.size} certificates`;
}

export async function checkHistory(chain: Chain, events: HistoryEvent[], settings: CheckerSettings): Promise<Report> {
  const { clockSkewMs, threadCount } = settings;
  const observeBranch = (endMs: number) =>
    new Observations(chain, selectBranch(events, endMs, clockSkewMs), clockSkewMs);
  const observations = observeBranch(Infinity);
  const branches = listRestores(events).map((restore) => ({ restore, observations: observeBranch(restore.time_ms) }));
  for (const branch of branches) copyPauses(observations, branch.observations);
  const validKeys = new Set<string>();
  // Its threads run beside the other checks.
  const signatureCheck = checkSignatures(observations, validKeys, threadCount);
  const checks = Object.entries(createChecks(observations, branches));
  const verdicts = Object.fromEntries(checks.map(([name, runCheck]) => [name, runCheck()])) as Report["verdicts"];
  await signatureCheck;
  for (const branch of branches) {
    await checkSignatures(branch.observations, validKeys, threadCount);
    const branchChecks = createChecks(branch.observations, []);
    for (const name of BRANCH_CHECKS)
      verdicts[name].addViolations(branchChecks[name](), `before the restore at ${branch.restore.time_ms}: `);
  }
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
