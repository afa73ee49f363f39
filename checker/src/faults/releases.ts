// Prepares the activation of a release with another protocol, as in docs/operate/upgrades.md.
import { mkdirSync, symlinkSync } from "node:fs";
import { join } from "node:path";
import type { Membership } from "../format/api.js";
import { createDelta, getRelease, parseRelease } from "../format/membership.js";
import type { Governor } from "../recorder/governor.js";
import { sendHttpRequest } from "../support/http.js";
import type { Random } from "../support/random.js";
import { logProgress, waitUntil } from "../support/time.js";
import type { NodeController } from "./node-controller.js";

const ROLES = ["producer", "replica", "prover", "validator", "aggregator"];
const STANDBY_PERCENT = 70;

export function getNextRelease(membership: Membership): string {
  const [major, minor = 0] = parseRelease(getRelease(membership));
  return [major, minor + 1].join(".");
}

/** Installs the next release on all nodes, and starts a standby on some of the holders and replicas. */
export async function prepareActivation(
  { cluster, writeEvent }: NodeController,
  governor: Governor,
  random: Random,
  timeoutMs: number,
): Promise<void> {
  const { membership, holders } = governor.client;
  const release = getNextRelease(membership);
  const directory = join(cluster.directory, "..", "programs", release);
  mkdirSync(directory, { recursive: true });
  for (const role of ROLES) symlinkSync(`${cluster.program}-next-release`, join(directory, `proofledger-${role}`));
  cluster.hasInstalledRelease = true;
  writeEvent(await cluster.runTool(["cluster", "install", release, directory]));
  const change = governor.signChange(createDelta(membership.epoch, { release }));
  const standbyHolders = holders.filter(() => random.drawBoolean(STANDBY_PERCENT));
  logProgress(`  standbys on ${standbyHolders.map(({ name }) => name).join(" ")}`);
  const is_satisfied = await waitUntil(async () => {
    const statuses = await Promise.all(cluster.listNodes().map((node) => cluster.fetchStatus(node)));
    if (!statuses.every((status) => status?.ready_releases?.includes(release))) return false;
    const responses = await Promise.all(
      standbyHolders.map(({ url, credentials }) => sendHttpRequest(`${url}/v1/standby`, 2000, change, credentials)),
    );
    return responses.every(({ status, body }) => status === 200 && (body as { ready: boolean }).ready);
  }, timeoutMs);
  const description = `all nodes and standbys must have release ${release} ready within ${timeoutMs} ms`;
  writeEvent({ kind: "assertion", check: "recovery", is_satisfied, description });
}
