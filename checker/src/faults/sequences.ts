// Faults of several steps, in which a later step does not wait for the repair of an earlier one.
import { rename, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { getTimeMs, sleep, waitUntil } from "../support/time.js";
import { removeDirectory, replaceDirectory } from "./disk-damage.js";
import type { NodeController } from "./node-controller.js";
import type { Target } from "./schedule.js";
import { createSyncDelayEnvironment } from "./system-faults.js";

/** Exceeds the times within which the checker expects a node to notice the loss of its peers. */
const OUTAGE_MS = 5000;
/** Until its links close, a paused node's sockets buffer the blocks that it misses. */
const IDLE_LINK_TIMEOUT_MS = 6000;
/** A liar and an erased holder may be too many for finality, so the liar does not wait longer for the repair. */
const REPAIR_WAIT_MAX_MS = 15_000;

export interface SequenceContext {
  controller: NodeController;
  action: string;
  /** The name of the fault in the history. */
  name: string;
  /** The nodes of the fault's target. */
  names: string[];
  selectNodes: (target: Target) => string[];
  durationMs: number;
  timeoutMs: number;
}

function excludeNames(names: string[], excludedNames: string[]): string[] {
  return names.filter((name) => !excludedNames.includes(name));
}

/** Stops and starts one node after the other, and waits for nothing but its readiness, as an orchestrator does. */
async function restartInTurn(context: SequenceContext, stopNode: (name: string) => Promise<void>): Promise<void> {
  const { controller, names, timeoutMs } = context;
  const startMs = getTimeMs();
  for (const name of names) {
    await stopNode(name);
    await controller.startNodes([name]);
    if (!(await controller.waitUntilReady(name, timeoutMs))) break;
  }
  controller.writeFault(context.name, startMs);
}

/** The targets miss blocks during a pause, and then run while every other node is paused. */
async function isolateNodes({ controller, name, names, selectNodes, durationMs }: SequenceContext): Promise<void> {
  const { cluster } = controller;
  const others = excludeNames(selectNodes("all-nodes"), names);
  await cluster.signalNodes(names, "SIGSTOP");
  await sleep(IDLE_LINK_TIMEOUT_MS + durationMs);
  await cluster.signalNodes(others, "SIGSTOP");
  const startMs = getTimeMs();
  await cluster.signalNodes(names, "SIGCONT");
  await sleep(OUTAGE_MS);
  controller.writeFault(name, startMs, { stopped_nodes: others });
  await cluster.signalNodes(others, "SIGCONT");
}

/** The leader executes blocks that no other holder gets. The others then continue without it. */
async function dropTail({ controller, name, names, selectNodes, durationMs }: SequenceContext): Promise<void> {
  const followers = selectNodes("all-followers");
  await controller.cluster.signalNodes(followers, "SIGSTOP");
  const startMs = getTimeMs();
  await sleep(durationMs);
  await controller.cluster.signalNodes([...names, ...followers], "SIGKILL");
  controller.writeFault(name, startMs, { stopped_nodes: followers });
  await controller.startNodes(followers);
  await sleep(durationMs);
  await controller.startNodes(names);
}

/** The targets show unproven blocks as pending, and then all restart from file copies that lack those blocks. */
async function loseTail({ controller, name, names, selectNodes, durationMs }: SequenceContext): Promise<void> {
  const { cluster } = controller;
  const provers = selectNodes("all-provers");
  await cluster.signalNodes(provers, "SIGKILL");
  const startMs = getTimeMs();
  // Meanwhile the proven blocks finalize, so the copies have every final block.
  await sleep(OUTAGE_MS);
  await controller.saveOldCopies(names);
  await sleep(durationMs);
  await cluster.signalNodes(names, "SIGKILL");
  controller.beginDataLoss(names);
  for (const node of names)
    await replaceDirectory(controller.getOldCopyDirectory(node), cluster.getNode(node).data_directory);
  controller.writeFault(name, startMs, { stopped_nodes: provers });
  await controller.startNodes([...names, ...provers]);
}

/** The targets attest blocks, and lose their disks before those are proven. */
async function eraseSigners({ controller, name, names, selectNodes, durationMs }: SequenceContext): Promise<void> {
  const provers = selectNodes("all-provers");
  await controller.cluster.signalNodes(provers, "SIGKILL");
  await sleep(durationMs);
  await controller.eraseNodes(names);
  const startMs = getTimeMs();
  await sleep(OUTAGE_MS);
  await controller.startNodes(provers);
  await sleep(OUTAGE_MS);
  controller.writeFault(name, startMs, { stopped_nodes: names });
  await controller.startNodes(names);
}

/**
 * Only nodes that know nothing of the last final blocks run: a minority of the validators that was offline, and all
 * other nodes from file copies. Afterwards the holders get their newest disks back, and the validators do not.
 */
async function rollBackCluster(context: SequenceContext): Promise<void> {
  const { controller, name, selectNodes, durationMs } = context;
  const { cluster } = controller;
  const getDirectory = (node: string) => cluster.getNode(node).data_directory;
  const getNewestDirectory = (node: string) => `${controller.getOldCopyDirectory(node)}-newest`;
  const holders = selectNodes("all-holders");
  const offline = selectNodes("validator-minority");
  const restored = [...holders, ...excludeNames(selectNodes("all-validators"), offline)];
  await cluster.signalNodes(offline, "SIGKILL");
  await controller.saveOldCopies(restored);
  await sleep(durationMs);
  await cluster.signalNodes(restored, "SIGKILL");
  const startMs = getTimeMs();
  controller.beginDataLoss(holders);
  for (const node of holders) await rename(getDirectory(node), getNewestDirectory(node));
  for (const node of restored) await replaceDirectory(controller.getOldCopyDirectory(node), getDirectory(node));
  await controller.startNodes([...restored, ...offline]);
  await sleep(OUTAGE_MS);
  await cluster.signalNodes(holders, "SIGKILL");
  controller.writeFault(name, startMs);
  for (const node of holders) {
    await removeDirectory(getDirectory(node));
    await rename(getNewestDirectory(node), getDirectory(node));
  }
  await controller.startNodes(holders);
}

/** The targets' disks stay slow until a block that was ordered meanwhile is final. */
async function delaySyncs({ controller, name, names, durationMs, timeoutMs }: SequenceContext): Promise<void> {
  const { cluster } = controller;
  const triggerFile = join(cluster.directory, "delay-syncs");
  for (const node of names) {
    await controller.restartNodes([node], [], createSyncDelayEnvironment(triggerFile));
    await controller.waitUntilReady(node, timeoutMs);
  }
  const fetchHighest = async (field: "executed_height" | "finalized_height") => {
    const statuses = await Promise.all(names.map((node) => cluster.fetchStatus(cluster.getNode(node))));
    return Math.max(...statuses.map((status) => status?.[field] ?? 0));
  };
  await writeFile(triggerFile, "");
  const startMs = getTimeMs();
  await sleep(durationMs);
  const height = (await fetchHighest("executed_height")) + 1;
  const is_satisfied = await waitUntil(async () => (await fetchHighest("finalized_height")) >= height, timeoutMs);
  controller.writeEvent({
    kind: "assertion",
    check: "recovery",
    is_satisfied,
    description: `block ${height} must finalize during ${name}`,
  });
  controller.writeFault(name, startMs);
  await rm(triggerFile);
}

/** The targets run the Byzantine behavior `action` while the leader catches up after a pause, and then after an erasure. */
async function misleadRecoveringHolder(context: SequenceContext): Promise<void> {
  const { controller, action, name, names, selectNodes, durationMs } = context;
  const recovering = selectNodes("leader");
  const startMs = getTimeMs();
  await controller.restartNodes(names, ["--fault", action]);
  for (const node of names) await controller.waitUntilReady(node, REPAIR_WAIT_MAX_MS);
  await controller.cluster.signalNodes(recovering, "SIGSTOP");
  await sleep(durationMs);
  await controller.cluster.signalNodes(recovering, "SIGCONT");
  await sleep(durationMs);
  await controller.eraseNodes(recovering);
  await controller.startNodes(recovering);
  for (const node of recovering) await controller.waitUntilReady(node, REPAIR_WAIT_MAX_MS);
  await controller.cluster.signalNodes(names, "SIGKILL");
  controller.writeFault(name, startMs, { faulty_nodes: names });
  await controller.startNodes(names);
}

export const FOLLOWER_MISBEHAVIORS = {
  "understate-heights": misleadRecoveringHolder,
  "refuse-to-serve": misleadRecoveringHolder,
  "forge-snapshot": misleadRecoveringHolder,
  "forge-registry": misleadRecoveringHolder,
  "forge-supply": misleadRecoveringHolder,
  "forge-results": misleadRecoveringHolder,
  "forge-handover": misleadRecoveringHolder,
  "guess-custody": misleadRecoveringHolder,
};

export const SEQUENCES = {
  ...FOLLOWER_MISBEHAVIORS,
  "terminate-in-turn": (context) =>
    restartInTurn(context, (name) => context.controller.cluster.signalNodes([name], "SIGTERM")),
  "erase-in-turn": (context) => restartInTurn(context, (name) => context.controller.eraseNodes([name])),
  "delay-syncs": delaySyncs,
  isolate: isolateNodes,
  "drop-tail": dropTail,
  "lose-tail": loseTail,
  "erase-signers": eraseSigners,
  "roll-back": rollBackCluster,
} satisfies Record<string, (context: SequenceContext) => Promise<void>>;

export type SequenceAction = keyof typeof SEQUENCES;

export function isSequence(action: string): action is SequenceAction {
  return action in SEQUENCES;
}
