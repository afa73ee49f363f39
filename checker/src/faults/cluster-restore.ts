// A restore of the whole cluster from backups that lack its last final blocks, as in docs/backup.md.
import { join } from "node:path";
import type { Recording } from "../recorder/recorder.js";
import { retryCursors } from "../recorder/readers.js";
import type { Random } from "../support/random.js";
import { getTimeMs, logProgress, sleep } from "../support/time.js";
import type { ChangeInjector } from "./change-injector.js";
import { removeDirectory } from "./disk-damage.js";
import type { SequenceContext } from "./sequences.js";

/** By action: what one producer does from before the backups until after the recovery. */
export const RESTORE_MISBEHAVIORS = {
  "restore-cluster": undefined,
  "restore-and-ignore-generation": "ignore-generation",
  "restore-and-equivocate": "equivocate",
  "restore-and-withhold-data": "withhold-data",
  "restore-and-forge-proof": "forge-proof",
  "restore-and-understate-heights": "understate-heights",
  "restore-and-forge-registry": "forge-registry",
};
export type RestoreAction = keyof typeof RESTORE_MISBEHAVIORS;

export function isClusterRestore(action: string): action is RestoreAction {
  return action in RESTORE_MISBEHAVIORS;
}

const BACKUP_DELAY_MAX_MS = 300;
/** A liar may be the only holder of a kept block, which halts the chain until it is honest again. */
const MISBEHAVIOR_DURATION_MAX_MS = 15_000;
/** It exceeds the openings of an episode, and lets the sweep still prove every account. */
const PLACEHOLDER_COUNT = 300;

export async function restoreCluster(
  { controller, action, name, selectNodes, durationMs }: SequenceContext & { action: RestoreAction },
  changeInjector: ChangeInjector,
  recording: Recording,
  random: Random,
): Promise<void> {
  const { cluster, writeEvent } = controller;
  const { client } = recording.governor;
  const getBackupDirectory = (node: string) => join(cluster.directory, "..", `backup-${node}`);
  const [holders, validators, allNodes] = [
    selectNodes("all-holders"),
    selectNodes("all-validators"),
    selectNodes("all-nodes"),
  ];
  const backedUp = [...holders, ...validators.filter(() => random.drawBoolean(50))];
  const misbehavior = RESTORE_MISBEHAVIORS[action];
  const liars = misbehavior ? selectNodes("next-leader") : [];
  const faultOptions = ["--fault", misbehavior ?? ""];
  const startMs = getTimeMs();
  await controller.restartNodes(liars, faultOptions);
  for (const liar of liars) {
    logProgress(`  ${liar} lies`);
    await controller.waitUntilReady(liar, MISBEHAVIOR_DURATION_MAX_MS);
    await controller.restartNodes(selectNodes("leader"));
  }

  const backupStartMs = getTimeMs();
  await Promise.all(
    backedUp.map(async (node) => {
      await Promise.all([sleep(random.drawInteger(0, BACKUP_DELAY_MAX_MS)), removeDirectory(getBackupDirectory(node))]);
      writeEvent(await cluster.runTool(["backup", "--node", node, "--output", getBackupDirectory(node)]));
    }),
  );
  await Promise.all([sleep(durationMs), recording.openSpareWallet()]);
  await cluster.signalNodes(allNodes, "SIGKILL");
  writeEvent({ kind: "cluster_restore", backup_start_ms: backupStartMs, time_ms: getTimeMs() });
  controller.beginDataLoss(holders);
  await Promise.all([...holders, ...validators].map((node) => removeDirectory(cluster.getNode(node).data_directory)));
  for (const node of backedUp) writeEvent(await cluster.runTool(["restore", getBackupDirectory(node), "--node", node]));
  const cursors = client.forgetAnswersSince(backupStartMs);

  await controller.startNodes(allNodes.filter((node) => !liars.includes(node)));
  await controller.startNodes(liars, faultOptions);
  const warnings = liars.length > 0 ? ["--accept=blocks_conflict"] : [];
  const recovery = changeInjector.recoverFromHalt(false, [`--placeholder-count=${PLACEHOLDER_COUNT}`, ...warnings]);
  await Promise.race([recovery, sleep(MISBEHAVIOR_DURATION_MAX_MS)]);
  await cluster.signalNodes(liars, "SIGKILL");
  controller.writeFault(name, startMs, { faulty_nodes: liars });
  await controller.startNodes(liars);
  await recovery;
  await recording.generationReader.readNewGenerations();
  await retryCursors(client, cursors, random);
}
