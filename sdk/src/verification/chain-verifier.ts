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
import type { ChainTime } from "./recovery.js";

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
  /** By number. Past the genesis, the list is only ever extended to the pinned epoch or beyond. */
  #epochs: Epoch[];
  readonly #checkpoint: { epoch: number; headerHash: string } | undefined;
  /** Includes running checks, so that concurrent proofs with one certificate share its pairing. */
  readonly #certificateChecks = new Map<string, Promise<void>>();

  constructor(
    readonly genesis: Genesis,
    checkpoint?: string,
  ) {
    this.chainId = computeChainId(genesis);
    const firstEpoch = { membership: genesis.membership, baseHeader: createGenesisHeader(genesis, this.chainId) };
    this.#epochs = [firstEpoch];
    this.#checkpoint = checkpoint === undefined ? undefined : parseCheckpoint(checkpoint);
    this.#verifyCheckpoint(firstEpoch);
  }

  /** Returns the first header of `proof`. */
  async verifyFinality(proof: FinalityProof, handoverSource: HandoverSource): Promise<Header> {
    const header = verifyFinalityLinkage(proof);
    const { vote } = proof.certificate;
    const epochNumber = Number(vote.epoch);
    if (this.#checkpoint !== undefined && epochNumber < this.#checkpoint.epoch) {
      throw new VerificationError("before_checkpoint", `the certificate's epoch ${vote.epoch} precedes the checkpoint`);
    }
    if (epochNumber >= this.#epochs.length) await this.followHandovers(epochNumber, handoverSource);
    const lastHeight = this.#epochs[epochNumber + 1]?.baseHeader.height;
    if (lastHeight !== undefined && BigInt(vote.justify_tip.height) > BigInt(lastHeight)) {
      throw new VerificationError("proof_invalid", `epoch ${vote.epoch} ended at height ${lastHeight}`);
    }
    await this.#verifyCertificateOnce(this.#epochs[epochNumber] as Epoch, proof.certificate);
    return header;
  }

  /** Returns the hand-overs that lead to the epoch of a verified `proof`. */
  listHandovers(proof: FinalityProof): Handover[] {
    return this.#epochs.slice(0, Number(proof.certificate.vote.epoch) + 1).flatMap(({ handover }) => handover ?? []);
  }

  /** Each epoch has its own views, so `highestView` includes the last view of each epoch before the verified `proof`. */
  getTime(proof: FinalityProof): ChainTime {
    const views = [proof, ...this.listHandovers(proof).map(({ finality }) => finality)].map(({ certificate }) =>
      BigInt(certificate.vote.rank.view),
    );
    const highestView = views.reduce((left, right) => (left > right ? left : right));
    return { timestampMs: BigInt((proof.headers[0] as Header).timestamp_ms), highestView };
  }

  /**
   * Verifies hand-overs up to `epochNumber`. It works on a copy of the epochs: former validators can sign a fork, which
   * shows only when it misses the checkpoint.
   */
  async followHandovers(epochNumber: number, handoverSource: HandoverSource): Promise<void> {
    const epochs = [...this.#epochs];
    while (epochs.length <= epochNumber) {
      const handovers = await handoverSource(epochs.length - 1);
      if (handovers.length === 0) {
        throw new VerificationError("handover_missing", `the hand-over of epoch ${epochs.length - 1} is missing`);
      }
      for (const handover of handovers) {
        epochs.push(await this.#verifyHandover(epochs.at(-1) as Epoch, handover));
        const isAnchored = epochs.length > (this.#checkpoint?.epoch ?? 0);
        if (isAnchored && epochs.length > this.#epochs.length) this.#epochs = [...epochs];
      }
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

function parseCheckpoint(checkpoint: string): { epoch: number; headerHash: string } {
  const [, epoch, headerHash] = /^(\d{1,15}):([0-9a-f]{64})$/i.exec(checkpoint) ?? [];
  if (headerHash === undefined) throw createArgumentError("option_invalid", "checkpoint", checkpoint, "EPOCH:HASH");
  return { epoch: Number(epoch), headerHash: headerHash.toLowerCase() };
}
