// A proof's `due_time_ms` is in active time, which lacks every pause of the chain; see docs/use/key-recovery.md.

import type { Header } from "../format/chain.js";
import { hedgeDelayMs } from "../transport/producer-pool.js";
import type { Producer } from "../transport/producer.js";
import { isHistoryUnavailable } from "../transport/retry.js";
import { createHandoverSource } from "./chain-tracker.js";
import type { AccountState, CallScope, Session } from "./session.js";

/** Twice `lag_max_ms` of docs/internals/protocol.md, which the rules of release 0.4 add to every delay. */
function computeMarginMs(mergedChildCpuUs: bigint): bigint {
  return 2n * (5000n + (20n * mergedChildCpuUs) / 1000n);
}

/**
 * Returns the current account, with the earliest time of its key recovery's completion as `due_time_ms`. That follows
 * from verified headers, because a producer that overstated the pauses could make an owner cancel too late. If two
 * producers lack the request's header, or it precedes the checkpoint, the time omits all pauses.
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
  const dueTimeMs = await session.pool.runQuery(scope, queryProducer, hedgeDelayMs);
  return { ...account, recovery: { policy, request: { ...request, due_time_ms: String(dueTimeMs) } } };
}
