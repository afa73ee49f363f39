// Receipts and statements show only final blocks, so a search for duplicates first waits for the executed ones.

import type { AccountState, RecentAccount, Session } from "../session.js";

/** The tolerated lag of the local clock behind block timestamps. */
const clockErrorMaxMs = 1000;

/**
 * Returns the account once the blocks that were executed at the call, or at `initialState`, are final. The awaited
 * height is the highest claim, and falls only if two producers report a lower one in one round, as after a dropped
 * block. A missing response is no report. Two URLs have no third to refute a false claim, so one that only one of them
 * makes at first is awaited only until a new final block has a timestamp after the call.
 */
export async function waitForExecutedBlocks(
  session: Session,
  accountId: number,
  initialState?: RecentAccount,
): Promise<AccountState> {
  const retryState = session.pool.createRetryState(session.timeouts.timeoutMs);
  let state = initialState ?? (await session.fetchRecentAccount(accountId));
  const producerCount = session.pool.getProducerCount();
  const initialHeights = state.pendingStates.map(({ height }) => height);
  let executedHeight = Math.max(...initialHeights);
  const refutingHeightMin =
    producerCount > 2 ? Infinity : Math.max(Math.min(...initialHeights), state.account.height + 1);
  const refutingTimeMinMs = Date.now() + clockErrorMaxMs;
  for (; ; state = await session.fetchRecentAccount(accountId)) {
    const { account, pendingStates, producers } = state;
    const heights = pendingStates.map(({ height }) => height);
    if (producers[0] !== producers[1] || producerCount === 1) {
      executedHeight = Math.min(executedHeight, Math.max(...heights));
      if (account.height < executedHeight && Math.min(...heights) < executedHeight) {
        const thirdHeight = (await session.fetchExecutedHeight(accountId, producers)) ?? Infinity;
        executedHeight = Math.min(executedHeight, Math.max(Math.min(...heights), thirdHeight));
      }
    }
    if (account.height >= executedHeight) return account;
    if (
      account.height >= refutingHeightMin &&
      Number(account.proof.finality.headers[0]?.timestamp_ms) >= refutingTimeMinMs
    )
      return account;
    await retryState.waitBeforeRetry(
      new Error(`block ${executedHeight}, which may have an equal request, is not final yet`),
    );
  }
}
