// Checks of the promises in docs/operate/generations.md. They compare the abandoned branches with the resulting chain.
import type { OutcomePage, Statement, TransactionResponse } from "../format/api.js";
import { hashHeader } from "../format/chain.js";
import { getGeneration, isRetired } from "../format/registry.js";
import type { Exchange } from "../history.js";
import type { AbandonedBranch } from "./branches.js";
import { parseCursor } from "./listing-checks.js";
import { describeOutcome, type Observations } from "./observations.js";
import { findWalletOpenings } from "./outcome-checks.js";
import { createComparer, describeExchange, formatCounts, type Verdict } from "./verdict.js";

/** Returns the heights at which `branch` has a header that the resulting chain lacks. */
function listLostHeights(observations: Observations, branch: AbandonedBranch): number[] {
  const finalHeight = observations.getFinalHeight();
  return [...branch.observations.headersByHeight].flatMap(([height, header]) => {
    const current = observations.headersByHeight.get(height);
    return height > finalHeight || (current && hashHeader(current) !== hashHeader(header)) ? [height] : [];
  });
}

/** Returns Infinity if no block of `branch` is known to be lost. */
function findFirstLostHeight(observations: Observations, branch: AbandonedBranch): number {
  return listLostHeights(observations, branch).reduce((lowest, height) => Math.min(lowest, height), Infinity);
}

function checkGenerationStarts(observations: Observations, verdict: Verdict): void {
  for (const { registry, height, exchange } of observations.registries)
    createComparer(exchange, verdict)(getGeneration(registry), observations.getGeneration(height), "the generation");
  for (const { number, lock_height, lock_header_hash } of observations.listGenerations()) {
    const start = observations.generationStarts.find((each) => each.number === number);
    if (!start) continue;
    const lock = observations.headersByHeight.get(Number(lock_height));
    verdict.expect(
      lock !== undefined && hashHeader(lock) === lock_header_hash && start.height > Number(lock_height),
      () =>
        `generation ${number} starts at height ${start.height}, and its lock at ${lock_height} is no earlier header of the chain`,
    );
  }
}

/** A generation declares each lost block, and starts before any transaction that was signed after the restore. */
export function checkGenerations(observations: Observations, verdict: Verdict, branches: AbandonedBranch[]): void {
  checkGenerationStarts(observations, verdict);
  const outcomes = observations.listDistinctOutcomes();
  for (const branch of branches) {
    const knownNumber = BigInt(branch.observations.getGeneration(Infinity));
    const declared = observations.listGenerations().filter(({ number }) => BigInt(number) > knownNumber);
    const lostHeight = findFirstLostHeight(observations, branch);
    verdict.expect(
      declared.some(({ lock_height }) => Number(lock_height) < lostHeight),
      () =>
        `no generation after the restore at ${branch.restore.time_ms} has a lock below the lost block ${lostHeight}`,
    );
    for (const outcome of outcomes) {
      const signingMs = observations.transactions.get(outcome.record.transaction_hash)?.time_ms ?? 0;
      if (signingMs - observations.clockSkewMs <= branch.restore.time_ms) continue;
      verdict.expect(
        BigInt(observations.getGeneration(outcome.height)) > knownNumber,
        () => `${describeOutcome(outcome)} was signed after the restore, and precedes its generation`,
      );
    }
  }
  const lostCount = branches.flatMap((branch) => listLostHeights(observations, branch)).length;
  verdict.note = `${observations.generationStarts.length} generations, ${lostCount} lost blocks`;
}

/** A generation retires no wallet that was final at its lock, since no lost block can have reissued that id. */
function checkRetiredRanges(observations: Observations, verdict: Verdict): void {
  const openings = findWalletOpenings(observations);
  for (const generation of observations.listGenerations()) {
    const { number, lock_height, first_retired_account, retired_account_count } = generation;
    if (retired_account_count === 0) continue;
    verdict.expect(
      first_retired_account >= observations.chain.genesis.account_count,
      () => `generation ${number} retires the genesis account ${first_retired_account}`,
    );
    for (const [id, { height }] of openings) {
      verdict.expect(
        height > Number(lock_height) || !isRetired([generation], id),
        () => `generation ${number} retires account ${id}, opened at height ${height}, with lock_height ${lock_height}`,
      );
    }
  }
}

/** The id of a wallet whose opening is lost belongs to a placeholder or a retired wallet. `replay` checks the payments to it. */
export function checkAddresses(observations: Observations, verdict: Verdict, branches: AbandonedBranch[]): void {
  checkRetiredRanges(observations, verdict);
  const openings = findWalletOpenings(observations);
  const accountCount = observations.accounts.at(-1)?.accountCount ?? 0;
  for (const [id, opening] of branches.flatMap((branch) => [...findWalletOpenings(branch.observations)])) {
    const current = openings.get(id);
    if (current && describeOutcome(current) === describeOutcome(opening)) continue;
    if (isRetired(observations.listGenerations(), id)) continue;
    const describeLoss = () => `the lost ${describeOutcome(opening)} opened account ${id}`;
    const hasOwner = current !== undefined || observations.accounts.some((proof) => proof.id === id);
    verdict.expect(!hasOwner, () => `${describeLoss()}, which has a new owner`);
    verdict.expect(
      id < accountCount,
      () => `${describeLoss()}, which the next ${id + 1 - accountCount} openings reach`,
    );
  }
}

function listIssuedCursors({ request, status, body }: Exchange): (string | undefined)[] {
  if (status !== 200) return [];
  if (request.type === "statement") return [(body as Statement).next_cursor];
  return request.type === "stream" ? [(body as OutcomePage).next_cursor, (body as OutcomePage).resume_cursor] : [];
}

/** A cursor that has passed a lost block fails, and names a height up to which the chains are equal. */
export function checkCursors(observations: Observations, verdict: Verdict, branches: AbandonedBranch[]): void {
  const results: string[] = [];
  for (const branch of branches) {
    const lostHeight = findFirstLostHeight(observations, branch);
    const issuedCursors = new Set(branch.observations.exchanges.flatMap(listIssuedCursors));
    for (const exchange of observations.exchanges) {
      const { request, status } = exchange;
      if (request.type !== "statement" && (request.type !== "stream" || request.is_new)) continue;
      if (!request.cursor || !issuedCursors.has(request.cursor) || exchange.start_ms < branch.restore.time_ms) continue;
      if (status !== 200 && status !== 400) continue;
      results.push(status === 200 ? "confirmed" : "failed");
      const { height, index } = parseCursor(request.cursor);
      const lastReadHeight = index > 0 ? height : height - 1;
      const { last_common_height: commonHeight = Infinity } = exchange.body as TransactionResponse;
      const answer = status === 200 ? "a page" : `last_common_height ${commonHeight}`;
      verdict.expect(
        status === 200 ? lastReadHeight < lostHeight : commonHeight < Math.min(lostHeight, height),
        () => `${describeExchange(exchange)} gave ${answer}, and the first lost block is ${lostHeight}`,
      );
    }
  }
  verdict.note = formatCounts(results);
}
