import type { Random } from "../support/random.js";
import { sleep } from "../support/time.js";
import type { Endpoint, RecordingClient } from "./recording-client.js";

/**
 * Records what `node` reports until `signal` is aborted. A node that is not ready is polled more often, and asked for the
 * newest header and receipt, because a stale answer is most likely just after a start.
 */
export async function pollNode(
  client: RecordingClient,
  node: Endpoint,
  intervalMs: number,
  random: Random,
  signal: AbortSignal,
): Promise<void> {
  let wasReady = false;
  await sleep(random.drawInteger(0, intervalMs));
  while (!signal.aborted) {
    const status = await client.fetchStatus(node);
    if (status) {
      const ownHeight = status.finalized_height ?? 0;
      const heights = [ownHeight, ownHeight, client.finalizedHeight, random.drawInteger(0, ownHeight)];
      await client.fetchHeader(node, wasReady ? random.drawElement(heights) : client.finalizedHeight);
      if (!wasReady && client.latestReceipt && client.holders.includes(node)) {
        const { transaction } = client.latestReceipt;
        await Promise.all([
          client.lookUp(node, transaction),
          client.fetchStatuses(node, [transaction]),
          client.fetchStream(
            node,
            { type: "stream", cursor: `${Math.max(1, client.finalizedHeight)}-0`, is_new: true },
            5,
          ),
          client.fetchAccount(node, transaction.sender),
          client.fetchStaleAccount(node, transaction.sender),
          client.submit(node, transaction, "pending"),
        ]);
      }
    }
    wasReady = status?.ready === true || status?.serving === true;
    await sleep(wasReady ? intervalMs : intervalMs / 4);
  }
}
