// Receipts and statements show only final blocks, so a search for duplicates first waits for the executed ones.

import type { AccountState, RecentAccount, Session } from "../session.js";

/**
 * Returns the account once the blocks that were executed at the call, or at `initialState`, are final. A height counts
 * only if two producers claim it in each round, so neither one producer nor a dropped block prolongs the wait. If only
 * one of two claims it, a third decides, so one producer does not shorten the wait either.
 */
export async function waitForExecutedBlocks(
  session: Session,
  accountId: number,
  initialState?: RecentAccount,
): Promise<AccountState> {
  const retryState = session.pool.createRetryState(session.timeouts.timeoutMs);
  let state = initialState ?? (await session.fetchRecentAccount(accountId));
  for (let executedHeight = Infinity; ; state = await session.fetchRecentAccount(accountId)) {
    const { account, pendingStates, producers } = state;
    const heights = pendingStates.map(({ height }) => height);
    executedHeight = Math.min(executedHeight, Math.max(...heights));
    if (account.height < executedHeight && Math.min(...heights) < executedHeight) {
      const thirdHeight = (await session.fetchExecutedHeight(accountId, producers)) ?? 0;
      executedHeight = Math.min(executedHeight, Math.max(Math.min(...heights), thirdHeight));
    }
    if (account.height >= executedHeight) return account;
    await retryState.waitBeforeRetry(
      new Error(`block ${executedHeight}, which may have an equal request, is not final yet`),
    );
  }
}
