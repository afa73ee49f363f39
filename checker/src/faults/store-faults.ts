import { listStoredBlocks } from "../recorder/disk-scanner.js";
import { createRange } from "../support/collections.js";
import { getTimeMs, waitUntil } from "../support/time.js";
import type { NodeController } from "./node-controller.js";
import type { ObjectStore } from "./object-stores.js";
import type { Action } from "./schedule.js";

/** Returns a height that covers every final block, once each store has it according to some holder. */
export async function waitForShipping({ cluster, writeEvent }: NodeController, timeoutMs: number): Promise<number> {
  const fetchHighest = async (field: "finalized_height" | `object_store_${string}`) => {
    const holders = cluster.listNodes().filter(({ name }) => name.startsWith("producer-"));
    const statuses = await Promise.all(holders.map((node) => cluster.fetchStatus(node)));
    return Math.max(...statuses.map((status) => status?.[field] ?? 0));
  };
  let height = 0;
  const is_satisfied = await waitUntil(async () => {
    height ||= await fetchHighest("finalized_height");
    const heights = await Promise.all(
      cluster.stores.map(({ name }) => fetchHighest(`object_store_${name}_shipped_height`)),
    );
    return height > 0 && Math.min(...heights) >= height;
  }, timeoutMs);
  const description = `every store must have block ${height} within ${timeoutMs} ms`;
  writeEvent({ kind: "assertion", check: "recovery", is_satisfied, description });
  return height;
}

function listStoredHeights({ bucketDirectory }: ObjectStore): Set<number> {
  return new Set(listStoredBlocks(bucketDirectory).map((key) => parseInt(key)));
}

/** Pauses, kills or erases `stores`. Returns the function that heals the fault. */
export async function injectStoreFault(
  controller: NodeController,
  action: Action,
  name: string,
  stores: ObjectStore[],
): Promise<() => Promise<void>> {
  const startMs = getTimeMs();
  for (const store of stores) {
    if (action === "pause") store.sendSignal("SIGSTOP");
    else await (action === "erase" ? store.erase() : store.kill());
  }
  return async () => {
    controller.writeFault(name, startMs);
    for (const store of stores) {
      if (action === "pause") store.sendSignal("SIGCONT");
      else await store.start();
    }
  };
}

/** Waits until each store has a block at every height up to `height`. Returns the problem after a timeout. */
export async function waitForCompleteStores(
  stores: ObjectStore[],
  height: number,
  timeoutMs: number,
): Promise<string | undefined> {
  let problems: string[] = [];
  await waitUntil(() => {
    problems = stores.flatMap((store) => {
      const heights = listStoredHeights(store);
      const missing = createRange(height)
        .map((index) => index + 1)
        .filter((each) => !heights.has(each));
      return missing.length > 0
        ? [`${store.name} lacks ${missing.length} blocks: ${missing.slice(0, 5).join(", ")}`]
        : [];
    });
    return problems.length === 0;
  }, timeoutMs);
  return problems.join("; ") || undefined;
}
