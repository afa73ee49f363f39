import { isDeepStrictEqual } from "node:util";

import { VerificationError } from "../errors.js";
import {
  type Certificate,
  computeChainId,
  createGenesisHeader,
  type FinalityProof,
  type Genesis,
  type Handover,
  hashHeader,
  type Header,
} from "../format/chain.js";
import { applyMembershipDelta, hashMembership, type Membership } from "../format/membership.js";
import { createArgumentError } from "../format/text.js";
import { verifyCertificate, verifyFinalityLinkage } from "./finality.js";

/** Returns some consecutive hand-overs from `firstEpoch` on, or none if it has no more. They are not trusted. */
export type HandoverSource = (firstEpoch: number) => Promise<Handover[]>;

interface Epoch {
  membership: Membership;
  /** The previous epoch's last header, or the genesis header. */
  baseHeader: Header;
  /** What led to this epoch, unless it is the first. */
  handover?: Handover;
}

const cachedCertificateCountMax = 1024;

/** Decides which headers are final, from the genesis and across hand-overs. */
export class ChainVerifier {
  /** By currency code, from verified registries. */
  readonly addedDecimalCounts = new Map<string, number>();
  readonly chainId: string;
  readonly genesisHeader: Header;
  /** By number. Past the genesis, the list is only ever extended to the pinned epoch or beyond. */
  #epochs: Epoch[];
  readonly #checkpoint: { epoch: number; headerHash: string } | undefined;
  /** Includes running checks, so that concurrent proofs with one certificate share its pairing. */
  readonly #certificateChecks: Map<string, Promise<void>>;
  /** Throws to reject a verified hand-over before this verifier learns it. A fork has none. */
  checkNewHandover: ((finality: FinalityProof) => Promise<void>) | undefined;

  constructor(
    readonly genesis: Genesis,
    checkpoint?: string,
    parent?: ChainVerifier,
  ) {
    this.chainId = parent?.chainId ?? computeChainId(genesis);
    this.genesisHeader = parent?.genesisHeader ?? createGenesisHeader(genesis, this.chainId);
    const firstEpoch = { membership: genesis.membership, baseHeader: this.genesisHeader };
    this.#epochs = parent === undefined ? [firstEpoch] : parent.#epochs;
    this.#certificateChecks = parent === undefined ? new Map<string, Promise<void>>() : parent.#certificateChecks;
    this.#checkpoint = checkpoint === undefined ? parent && parent.#checkpoint : parseCheckpoint(checkpoint);
    this.#verifyCheckpoint(firstEpoch);
  }

  /** Returns a copy, which can learn the hand-overs and currencies of a lost chain without an effect on this verifier. */
  createFork(): ChainVerifier {
    return new ChainVerifier(this.genesis, undefined, this);
  }

  mergeFork(fork: ChainVerifier): void {
    this.#extendEpochs(fork.#epochs);
    for (const [code, decimalCount] of fork.addedDecimalCounts) this.addedDecimalCounts.set(code, decimalCount);
  }

  /** Throws if `other` knows a hand-over that contradicts this verifier's, or the `proof` that this one has verified. */
  checkCompatibility(other: ChainVerifier, proof: FinalityProof): void {
    this.#compareEpochs(other.#epochs);
    other.checkEpochEnd(proof);
  }

  #compareEpochs(epochs: Epoch[]): void {
    const index = Math.min(epochs.length, this.#epochs.length) - 1;
    if (isDeepStrictEqual(epochs[index]?.baseHeader, this.#epochs[index]?.baseHeader)) return;
    throw createConflictError(`epoch ${index - 1} has two hand-overs`);
  }

  #extendEpochs(epochs: Epoch[]): void {
    this.#compareEpochs(epochs);
    if (epochs.length > this.#epochs.length) this.#epochs = [...this.#epochs, ...epochs.slice(this.#epochs.length)];
  }

  /** Returns the first header of `proof`. */
  async verifyFinality(proof: FinalityProof, handoverSource: HandoverSource): Promise<Header> {
    const header = verifyFinalityLinkage(proof);
    const { vote } = proof.certificate;
    const epochNumber = Number(vote.epoch);
    if (this.#checkpoint !== undefined && epochNumber < this.#checkpoint.epoch) {
      throw new VerificationError("before_checkpoint", `the certificate's epoch ${vote.epoch} precedes the checkpoint`);
    }
    if (epochNumber >= this.#epochs.length) await this.#followHandovers(epochNumber, handoverSource);
    try {
      await this.#verifyCertificateOnce(this.#epochs[epochNumber] as Epoch, proof.certificate);
    } catch (error) {
      // The source may be honest, and the known hand-overs those of a lost chain.
      await this.#compareHandovers(epochNumber, handoverSource);
      throw error;
    }
    this.checkEpochEnd(proof);
    return header;
  }

  /**
   * Throws if the verified `proof` contradicts the known hand-over of its epoch. Either a restore has lost the hand-over,
   * or retired validators have signed the proof, and no verifier can tell which.
   */
  checkEpochEnd({ certificate: { vote } }: FinalityProof): void {
    const handover = this.#epochs[Number(vote.epoch) + 1]?.handover;
    if (handover === undefined) return;
    const { justify_tip: lastBlock, rank } = handover.finality.certificate.vote;
    const isEarlier =
      BigInt(vote.justify_tip.height) < BigInt(lastBlock.height) && BigInt(vote.rank.view) <= BigInt(rank.view);
    if (isEarlier || vote.justify_tip.header_hash === lastBlock.header_hash) return;
    throw createConflictError(
      `epoch ${vote.epoch} ended at height ${lastBlock.height}, but its validators have certified a conflicting block ${vote.justify_tip.height}`,
    );
  }

  /** Returns the membership of the blocks after the verified `header`, which may end its epoch. */
  async fetchNextMembership(header: Header, handoverSource: HandoverSource): Promise<Membership> {
    const epochNumber = Number(header.epoch);
    const findEpoch = () =>
      this.#epochs
        .slice(epochNumber, epochNumber + 2)
        .find(({ baseHeader }) => baseHeader.next_membership_hash === header.next_membership_hash);
    if (findEpoch() === undefined) await this.#followHandovers(epochNumber + 1, handoverSource);
    const epoch = findEpoch();
    if (epoch === undefined) throw createConflictError(`epoch ${epochNumber} has two hand-overs`);
    return epoch.membership;
  }

  /** Returns whether the known hand-over of its epoch has `header`. */
  hasHandover(header: Header): boolean {
    return isDeepStrictEqual(this.#epochs[Number(header.epoch) + 1]?.baseHeader, header);
  }

  /** Returns the hand-overs that lead to the epoch of a verified `proof`. */
  listHandovers(proof: FinalityProof): Handover[] {
    return this.#epochs.slice(0, Number(proof.certificate.vote.epoch) + 1).flatMap(({ handover }) => handover ?? []);
  }

  /** Each epoch has its own views, so the result includes the last view of each epoch before the verified `proof`. */
  getHighestView(proof: FinalityProof): bigint {
    return [proof, ...this.listHandovers(proof).map(({ finality }) => finality)]
      .map(({ certificate }) => BigInt(certificate.vote.rank.view))
      .reduce((left, right) => (left > right ? left : right));
  }

  /** Verifies all `handovers`, from epoch 0 on, because one that a proof does not need may show that its epoch had ended. */
  async addHandovers(handovers: Handover[]): Promise<HandoverSource> {
    const source = (firstEpoch: number) => Promise.resolve(handovers.slice(firstEpoch));
    await this.#compareHandovers(Math.min(handovers.length, this.#epochs.length - 1), source);
    await this.#followHandovers(handovers.length, source);
    return source;
  }

  /**
   * Verifies hand-overs up to `epochNumber`. It works on a copy of the epochs: former validators can sign a fork, which
   * shows only when it misses the checkpoint.
   */
  async #followHandovers(epochNumber: number, handoverSource: HandoverSource): Promise<void> {
    const epochs = [...this.#epochs];
    while (epochs.length <= epochNumber) {
      const handovers = await handoverSource(epochs.length - 1);
      if (handovers.length === 0) {
        throw new VerificationError("handover_missing", `the hand-over of epoch ${epochs.length - 1} is missing`);
      }
      for (const handover of handovers) {
        epochs.push(await this.#verifyHandover(epochs.at(-1) as Epoch, handover));
        if (epochs.length <= (this.#checkpoint?.epoch ?? 0)) continue;
        if (epochs.length > this.#epochs.length) await this.checkNewHandover?.(handover.finality);
        this.#extendEpochs(epochs);
      }
    }
  }

  /** Throws if the source has a valid hand-over that differs from the known one of an epoch below `epochNumber`. */
  async #compareHandovers(epochNumber: number, handoverSource: HandoverSource): Promise<void> {
    let page: Handover[] = [];
    for (const [index, epoch] of this.#epochs.slice(0, epochNumber).entries()) {
      if (page.length === 0) page = [...(await handoverSource(index))];
      const handover = page.shift();
      if (handover === undefined) return;
      if (isDeepStrictEqual(handover.finality.headers, [this.#epochs[index + 1]?.baseHeader])) continue;
      await this.#verifyHandover(epoch, handover);
      throw createConflictError(`epoch ${index} has two hand-overs`);
    }
  }

  async #verifyHandover(epoch: Epoch, handover: Handover): Promise<Epoch> {
    const { delta, finality } = handover;
    const header = verifyFinalityLinkage(finality);
    const membership = applyMembershipDelta(epoch.membership, delta);
    if (
      finality.headers.length !== 1 ||
      delta.epoch !== epoch.membership.epoch ||
      header.epoch !== epoch.membership.epoch ||
      BigInt(header.height) <= BigInt(epoch.baseHeader.height) ||
      header.next_membership_hash !== hashMembership(membership)
    ) {
      const message = `the hand-over does not have one header of epoch ${epoch.membership.epoch} that names its result`;
      throw new VerificationError("handover_invalid", message);
    }
    await this.#verifyCertificateOnce(epoch, finality.certificate);
    const nextEpoch = { membership, baseHeader: header, handover };
    this.#verifyCheckpoint(nextEpoch);
    return nextEpoch;
  }

  #verifyCheckpoint({ membership, baseHeader }: Epoch): void {
    if (Number(membership.epoch) !== this.#checkpoint?.epoch) return;
    if (hashHeader(baseHeader) !== this.#checkpoint.headerHash) {
      throw new VerificationError("checkpoint_mismatch", `epoch ${membership.epoch} does not begin at the checkpoint`);
    }
  }

  #verifyCertificateOnce(epoch: Epoch, certificate: Certificate): Promise<void> {
    const cacheKey = epoch.baseHeader.next_membership_hash + JSON.stringify(certificate);
    let check = this.#certificateChecks.get(cacheKey);
    if (check === undefined) {
      check = verifyCertificate(this.chainId, epoch.membership, certificate);
      check.catch(() => this.#certificateChecks.delete(cacheKey));
      this.#certificateChecks.set(cacheKey, check);
      const [oldestKey = ""] = this.#certificateChecks.keys();
      if (this.#certificateChecks.size > cachedCertificateCountMax) this.#certificateChecks.delete(oldestKey);
    }
    return check;
  }
}

function createConflictError(conflict: string): VerificationError {
  const advice =
    "If a restore has lost a hand-over, create a client with three or more URLs, or without those that serve it";
  return new VerificationError("chain_mismatch", `${conflict}. ${advice}`);
}

function parseCheckpoint(checkpoint: string): { epoch: number; headerHash: string } {
  const [, epoch, headerHash] = /^(\d{1,15}):([0-9a-f]{64})$/i.exec(checkpoint) ?? [];
  if (headerHash === undefined) throw createArgumentError("option_invalid", "checkpoint", checkpoint, "EPOCH:HASH");
  return { epoch: Number(epoch), headerHash: headerHash.toLowerCase() };
}
