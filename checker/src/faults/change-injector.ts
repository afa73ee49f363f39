import { rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import type { WriteEvent } from "../history.js";
import type { Governor } from "../recorder/governor.js";
import { getTimeMs, sleep, waitUntil } from "../support/time.js";
import { type CommandResult, createToolAssertion, type LocalCluster } from "./local-cluster.js";
import { type MembershipAction, planMembershipFault } from "./membership-faults.js";

const REVOCATION_MS = 1500;
/** A draft with the warning `witnesses_missing` surveys for the whole time. */
const SURVEY_SECONDS = 3;
const HOLDER_HALT_WARNINGS = ["custody_lost", "release_lost"];
/** The warnings that stopped members of each role can cause. */
const HALT_WARNINGS_BY_ROLE: Record<string, string[]> = {
  validator: ["quorum_lost"],
  producer: [...HOLDER_HALT_WARNINGS, "leader_lost", "offline_members_unknown"],
  archive: HOLDER_HALT_WARNINGS,
  prover: ["proving_lost"],
};

/** Injects membership changes. Each `start` method returns the function that waits for the change and heals it. */
export class ChangeInjector {
  /** `senderId` is a genesis wallet that nothing else uses. */
  constructor(
    private readonly cluster: LocalCluster,
    private readonly governor: Governor,
    private readonly senderId: number,
    private readonly writeEvent: WriteEvent,
  ) {}

  /** The returned function gives the nodes that it has stopped for a new key. The caller starts them. */
  startChange(
    action: MembershipAction,
    names: string[],
    name: string,
    beginDataLoss: (names: string[]) => void,
  ): () => Promise<string[]> {
    const {
      alternatives,
      followUp,
      newSeeds = new Map<string, Buffer>(),
    } = planMembershipFault(action, names, this.governor);
    const revokesAllProvers = this.cluster
      .listNodes()
      .every((node) => node.role !== "prover" || newSeeds.has(node.name));
    const startMs = getTimeMs();
    const change = this.governor
      .changeMembership(...alternatives)
      .then((isApplied) => ({ isApplied, timeMs: getTimeMs() }));
    return async () => {
      const { isApplied, timeMs } = await change;
      if (isApplied && revokesAllProvers) {
        await sleep(REVOCATION_MS);
        this.writeEvent({
          kind: "fault",
          name: "only revoked provers",
          start_ms: timeMs,
          end_ms: getTimeMs(),
          prevents_finality: true,
        });
      }
      const isComplete = isApplied && (!followUp || (await this.governor.changeMembership(followUp)));
      this.writeEvent({ kind: "fault", name, start_ms: startMs, end_ms: getTimeMs() });
      this.writeEvent({
        kind: "assertion",
        check: "recovery",
        is_satisfied: isComplete,
        description: `${name} must apply within the timeout`,
      });
      if (!isComplete) return [];
      await this.cluster.signalNodes([...newSeeds.keys()], "SIGKILL");
      beginDataLoss([...newSeeds.keys()]);
      for (const [node, seed] of newSeeds) this.cluster.replaceKey(node, seed);
      return [...newSeeds.keys()];
    };
  }

  /** `hasWitnesses` says whether a third of the stake has kept its voting records. */
  async recoverFromHalt(hasWitnesses: boolean, otherOptions: string[]): Promise<void> {
    const options = [...(hasWitnesses ? [] : ["--accept=witnesses_missing"]), ...otherOptions];
    this.writeEvent(await this.cluster.runTool(["cluster", "recover", ...options, ...this.writeGovernanceKeys()]));
  }

  /** Drafts a recovery without witnesses in `file` until it has no other warning, and signs it. Returns its view floor. */
  async signRecovery(file: string, warningOptions: string[], timeoutMs: number): Promise<number> {
    const keyOptions = this.writeGovernanceKeys("--key-file");
    const commands = [
      ["recovery", "draft", file, `--survey-seconds=${SURVEY_SECONDS}`, ...keyOptions.slice(0, 1)],
      ...keyOptions.map((option) => [
        "recovery",
        "sign",
        file,
        "--accept=witnesses_missing",
        ...warningOptions,
        option,
      ]),
    ];
    let result: CommandResult = { isSuccess: false, output: {} };
    await waitUntil(async () => {
      rmSync(file, { force: true });
      for (const command of commands) {
        result = await this.cluster.runCommand(command);
        if (!result.isSuccess) return false;
      }
      return true;
    }, timeoutMs);
    this.writeEvent(createToolAssertion(["recovery", "sign", file], result));
    return Number(result.output.view_floor);
  }

  /** Requires that the holders refuse the signed recovery in `file`. */
  async applyOutdatedRecovery(file: string): Promise<void> {
    const command = ["recovery", "apply", file];
    const { output } = await this.cluster.runCommand(command);
    const isSuccess = (output.error as { code?: string } | undefined)?.code === "recovery_outdated";
    this.writeEvent(createToolAssertion(command, { isSuccess, output }));
  }

  /** Writes the current keys to files, and returns the options that name them. */
  private writeGovernanceKeys(optionName = "--governance-key-file"): string[] {
    return this.governor.listCurrentKeys().map(({ publicKey, seed }) => {
      const file = join(this.cluster.directory, `governance-${publicKey}.key`);
      writeFileSync(file, Buffer.from(seed).toString("hex"), { mode: 0o600 });
      return `${optionName}=${file}`;
    });
  }

  /**
   * Adds a running node with `cluster add`, and removes it again with `cluster remove`. Accepts only the halt warnings
   * that the nodes in `faultyNames`, the targets of the episode's other faults, can cause.
   */
  async startJoin(role: string, name: string, faultyNames: string[]): Promise<() => Promise<void>> {
    const nodes = this.cluster.listNodes();
    const knownNames = new Set(nodes.map((node) => node.name));
    const warnings = nodes
      .filter((node) => faultyNames.includes(node.name))
      .flatMap((node) => HALT_WARNINGS_BY_ROLE[node.role] ?? []);
    const options = [...this.writeGovernanceKeys(), ...new Set(warnings.map((code) => `--accept=${code}`))];
    const runChange = async (command: string[]) => {
      this.writeEvent(await this.cluster.runTool(["cluster", ...command, `--from=${this.senderId}`, ...options]));
    };
    const startMs = getTimeMs();
    await runChange(["add", role]);
    return async () => {
      for (const node of this.cluster.listNodes())
        if (!knownNames.has(node.name)) await runChange(["remove", node.name]);
      this.writeEvent({ kind: "fault", name, start_ms: startMs, end_ms: getTimeMs() });
    };
  }
}
