// Signs membership and registry changes: real ones, and ones that must never apply.
import { randomBytes } from "node:crypto";
import type {
  Delta,
  GovernanceSignature,
  Hex,
  Membership,
  MembershipChange,
  RegistryDelta,
  Transaction,
  Validator,
} from "../format/api.js";
import { computeGovernanceMessage, createDelta, isOccupied } from "../format/membership.js";
import { computeRegistryMessage } from "../format/registry.js";
import { createKeyPair, type KeyPair, signMessage } from "../format/transaction.js";
import { deriveVotingKey } from "../format/voting-key.js";
import type { WriteEvent } from "../history.js";
import { requireValue } from "../support/collections.js";
import type { Random } from "../support/random.js";
import { getTimeMs, logProgress, sleep, waitUntil } from "../support/time.js";
import type { RecordingClient } from "./recording-client.js";
import { DISTANT_EXPIRY_HEIGHT, type Wallet } from "./wallets.js";

export type DeltaFields = Partial<Delta>;

export function createValidator(seed: Uint8Array, address: string): Validator {
  return { identity_key: createKeyPair(seed).publicKey, ...deriveVotingKey(seed), stake: "1", address };
}

/** Returns the index that a new validator must take. */
export function findFreeSlot({ validators }: Membership): number {
  const index = validators.findIndex((validator) => !isOccupied(validator));
  return index < 0 ? validators.length : index;
}

/** Sets the stake of validator `index` to the next of 1, 2 and 3 in a cycle, or adds 1 to a larger one. */
export function createStakeChange({ validators }: Membership, index: number): DeltaFields {
  const validator = requireValue(validators[index], `validator ${index}`);
  const stake = validator.stake === "3" ? "1" : String(BigInt(validator.stake) + 1n);
  return { validators: [{ index, member: { ...validator, stake } }] };
}

export class Governor {
  /** By public key, including retired ones. */
  private readonly keys = new Map<Hex, KeyPair>();
  private readonly appliedChanges: MembershipChange[] = [];

  /** `wallet` supplies the nonces. Without `governanceSeed`, only unauthorized changes can be signed. */
  constructor(
    readonly client: RecordingClient,
    private readonly wallet: Wallet,
    private readonly random: Random,
    private readonly timeoutMs: number,
    governanceSeed: Uint8Array | undefined,
  ) {
    if (governanceSeed) this.addKey(governanceSeed);
  }

  /** Returns the public key. */
  addKey(seed: Uint8Array): Hex {
    const key = createKeyPair(seed);
    this.keys.set(key.publicKey, key);
    return key.publicKey;
  }

  listCurrentKeys(): KeyPair[] {
    return [...this.keys.values()].filter((key) => this.client.membership.governance_keys.includes(key.publicKey));
  }

  /** Signs with as many of the current governance keys as the threshold, if it has them. */
  createSignatures(message: Buffer): GovernanceSignature[] {
    const { governance_keys, governance_threshold } = this.client.membership;
    const signatures = governance_keys.flatMap((publicKey, key_index) => {
      const key = this.keys.get(publicKey);
      return key ? [{ key_index, signature: signMessage(key, message) }] : [];
    });
    return signatures.slice(-governance_threshold);
  }

  createRegistryChange(fields: Partial<RegistryDelta>, chainId = this.client.chain.chainId) {
    const { membership, registry } = this.client;
    const position = { epoch: membership.epoch, sequence: registry.sequence };
    const delta = { ...position, currencies: [], grants: [], revocations: [], ...fields };
    const message = computeRegistryMessage(chainId, delta, this.client.getGovernanceGeneration());
    const signatures = this.createSignatures(message);
    return { kind: "change_registry" as const, delta, signatures };
  }

  drawValidatorIndex(): number {
    const { validators } = this.client.membership;
    return this.random.drawElement(validators.flatMap((validator, index) => (isOccupied(validator) ? [index] : [])));
  }

  /** Races the alternatives for the current epoch. Returns whether it ended within the timeout. */
  async changeMembership(...alternatives: DeltaFields[]): Promise<boolean> {
    const { client } = this;
    const { epoch } = client.membership;
    const changes = alternatives.map((fields) => this.signChange(createDelta(epoch, fields)));
    const transactions = changes.map((change) => this.signTransaction(this.wallet, this.wallet.nextNonce++, change));
    const hasEnded = await waitUntil(async () => {
      await Promise.all(
        transactions.map((each) => client.submit(this.random.drawElement(client.holders), each, "final")),
      );
      await client.fetchHandovers(this.random.drawElement(client.holders));
      return client.membership.epoch !== epoch;
    }, this.timeoutMs);
    if (hasEnded) this.appliedChanges.push(...changes);
    logProgress(
      `  epoch ${epoch} ${hasEnded ? `ended at height ${client.handoverHeights.at(-1) ?? 0}` : "did not end"}`,
    );
    return hasEnded;
  }

  /** Returns a change that is unauthorized, replayed or against a rule. */
  signForbiddenChange(wallet: Wallet, nonce: number): Transaction {
    const { membership, chain } = this.client;
    const createStakeDelta = () =>
      createDelta(membership.epoch, createStakeChange(membership, this.drawValidatorIndex()));
    const delta = createStakeDelta();
    const { signatures } = this.signChange(delta);
    const message = computeGovernanceMessage(chain.chainId, delta, this.client.getGovernanceGeneration());
    const signWith = (keys: KeyPair[]) => ({
      delta,
      signatures: keys.map((key, key_index) => ({ key_index, signature: signMessage(key, message) })),
    });
    const retiredKeys = [...this.keys.values()].filter((key) => !membership.governance_keys.includes(key.publicKey));
    const createChange = this.random.drawElement<() => MembershipChange>([
      () => signWith(membership.governance_keys.map(() => wallet.key)),
      () => signWith(retiredKeys.slice(0, membership.governance_keys.length)),
      () => ({ delta, signatures: signatures.slice(1) }),
      () => ({ delta, signatures: signatures.slice(1).flatMap((signature) => [signature, signature]) }),
      () => ({ delta: { ...delta, governance: { keys: [wallet.key.publicKey], threshold: 1 } }, signatures }),
      () => this.signChange(delta, chain.genesis.salt),
      () => this.random.drawElement([{ delta, signatures: [] }, ...this.appliedChanges]),
      () => {
        const { delta: earlierDelta, signatures: earlierSignatures } = this.appliedChanges.at(-1) ?? signWith([]);
        return {
          delta: { ...earlierDelta, epoch: membership.epoch },
          signatures: earlierDelta.epoch === membership.epoch ? [] : earlierSignatures,
        };
      },
      () => this.signChange(createDelta(membership.epoch, this.drawInvalidFields())),
    ]);
    return this.signTransaction(wallet, nonce, createChange());
  }

  private drawInvalidFields(): DeltaFields {
    const { membership } = this.client;
    const index = findFreeSlot(membership);
    const member = createValidator(randomBytes(32), "");
    const other = requireValue(membership.validators[this.drawValidatorIndex()], "a validator");
    return this.random.drawElement<DeltaFields>([
      { validators: [{ index, member: { ...member, proof_of_possession: other.proof_of_possession } }] },
      { validators: [{ index, member: { ...member, stake: String(2n ** 61n) } }] },
      { validators: [{ index, member: { ...other, address: "" } }] },
      { validators: [{ index: membership.validators.length + 1, member }] },
      { provers: membership.provers.map((_, each) => ({ index: each })) },
      { custody_policy: { ...membership.custody_policy, signer_count_min: 2 } },
      { governance: { keys: [], threshold: 0 } },
    ]);
  }

  signChange(delta: Delta, chainId = this.client.chain.chainId): MembershipChange {
    const message = computeGovernanceMessage(chainId, delta, this.client.getGovernanceGeneration());
    return { delta, signatures: this.createSignatures(message) };
  }

  private signTransaction({ id, key }: Wallet, nonce: number, change: MembershipChange): Transaction {
    const fields = { sender: id, nonce: String(nonce), expiry_height: DISTANT_EXPIRY_HEIGHT };
    return this.client.sign(key, { ...fields, operation: { kind: "change_membership", change } });
  }
}

/** Changes a random validator's stake at each of `seconds` from now, and records each change as a fault. */
export async function changeStakes(governor: Governor, seconds: number[], writeEvent: WriteEvent): Promise<void> {
  const originMs = getTimeMs();
  for (const offset of seconds) {
    await sleep(Math.max(0, originMs + 1000 * offset - getTimeMs()));
    const index = governor.drawValidatorIndex();
    const name = `change-stake (validator-${index})`;
    const start_ms = getTimeMs();
    logProgress(name);
    const is_satisfied = await governor.changeMembership(createStakeChange(governor.client.membership, index));
    writeEvent({ kind: "fault", name, start_ms, end_ms: getTimeMs() });
    writeEvent({
      kind: "assertion",
      check: "recovery",
      is_satisfied,
      description: `${name} must apply within the timeout`,
    });
  }
}
