// A proof's `due_time_ms` is in active time, which lacks every pause of the chain; see docs/use/key-recovery.md.

import type { Header } from "../format/chain.js";
import { defineResponse } from "../format/codec.js";
import { Deadline } from "../transport/deadline.js";
import { hedgeDelayMs } from "../transport/producer-pool.js";
import { type Producer, safeInteger } from "../transport/producer.js";
import { isHistoryUnavailable } from "../transport/retry.js";
import { createHandoverSource } from "./chain-tracker.js";
import type { AccountState, CallScope, Session } from "./session.js";

/** Twice `lag_max_ms` of docs/internals/protocol.md, which the rules of release 0.4 add to every delay. */
function computeMarginMs(mergedChildCpuUs: bigint): bigint {
  return 2n * (5000n + (20n * mergedChildCpuUs) / 1000n);
}

/**
 * Returns the lower of two producers' claims of the pauses and the margin, or 0 without two answers within
 * `attemptTimeoutMs`. One that overstated them could otherwise make an owner cancel too late.
 */
async function fetchOffsetMs({ pool }: Session): Promise<bigint> {
  if (pool.producerCount === 1) return 0n;
  const request = { path: "/v1/status", response: defineResponse({ recovery_time_offset_ms: safeInteger }) };
  const queryProducer = async (producer: Producer) => (await producer.sendRequest(request)).recovery_time_offset_ms;
  const scope = { deadlines: [new Deadline(pool.attemptTimeoutMs)] };
  const offsetsMs = await pool.collectAnswers(scope, queryProducer, { answerCount: 2, hedgeDelayMs }).catch(() => []);
  return offsetsMs.length < 2 ? 0n : BigInt(Math.min(...offsetsMs));
}

/**
 * Returns the current account, with the earliest time of its key recovery's completion as `due_time_ms`. Without the
 * offsets of two producers, that follows from verified headers, and omits the pauses after the request. If two producers
 * lack the request's header too, or it precedes the checkpoint, it omits all pauses.
 */
export async function fetchDatedAccount(session: Session, scope: CallScope, accountId: number): Promise<AccountState> {
  const account = await session.fetchAccount(scope, accountId, scope.startTimeMs);
  if (account.recovery?.request === undefined) return account;
  const { policy, request } = account.recovery;
  const { chain, tracker } = session;
  const stateHeader = account.proof.finality.headers[0] as Header;
  const height = Number(request.due_height) - policy.delay_block_count;
  const producersWithoutHeader = new Set<Producer>();
  const fetchRequestTimeMs = async (producer: Producer): Promise<bigint | undefined> => {
    try {
      const [header] = await tracker.acceptHeaders(producer, await tracker.fetchHeaders(producer, height, height), 1);
      return BigInt((header as Header).timestamp_ms);
    } catch (error) {
      if (!isHistoryUnavailable(error)) throw error;
      if (producersWithoutHeader.add(producer).size < Math.min(2, session.pool.producerCount)) throw error;
      return undefined;
    }
  };
  const queryProducer = async (producer: Producer) => {
    const requestTimeMs = await fetchRequestTimeMs(producer);
    const { release } = await chain.fetchNextMembership(stateHeader, createHandoverSource(producer));
    const marginMs =
      release === undefined ? 0n : computeMarginMs(BigInt(chain.genesis.proof_profile.merged_child_cpu_us));
    // After a correction of the clocks, the request's timestamp would give a date that is too late.
    const isUsable = requestTimeMs !== undefined && requestTimeMs <= BigInt(stateHeader.timestamp_ms);
    return marginMs + (isUsable ? requestTimeMs + BigInt(policy.delay_ms) : BigInt(request.due_time_ms));
  };
  const [provenTimeMs, offsetMs] = await Promise.all([
    session.pool.runQuery(scope, queryProducer, hedgeDelayMs),
    fetchOffsetMs(session),
  ]);
  const claimedTimeMs = BigInt(request.due_time_ms) + offsetMs;
  const dueTimeMs = offsetMs > 0n && claimedTimeMs > provenTimeMs ? claimedTimeMs : provenTimeMs;
  return { ...account, recovery: { policy, request: { ...request, due_time_ms: String(dueTimeMs) } } };
}
