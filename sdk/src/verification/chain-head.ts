// What verified certificates and generations show about blocks that a restore of the cluster has lost.

import { type FinalityProof, hashHeader, type Header } from "../format/chain.js";
import type { Generation } from "../format/registry.js";
import type { ChainVerifier } from "./chain-verifier.js";

/** The first header of a verified finality proof. */
export class FinalBlock {
  readonly header: Header;
  readonly height: number;
  #hash: string | undefined;

  constructor(readonly finality: FinalityProof) {
    this.header = finality.headers[0] as Header;
    this.height = Number(this.header.height);
  }

  get hash(): string {
    return (this.#hash ??= hashHeader(this.header));
  }

  /** Compares the epochs and views of the certificates. The blocks of one view are on one chain. */
  hasLaterView(other: FinalBlock): boolean {
    const [vote, otherVote] = [this.finality.certificate.vote, other.finality.certificate.vote];
    if (vote.epoch !== otherVote.epoch) return BigInt(vote.epoch) > BigInt(otherVote.epoch);
    return BigInt(vote.rank.view) > BigInt(otherVote.rank.view);
  }

  /** On one chain, a height has one header, and the certificate of a later view covers every final block. */
  contradicts(other: FinalBlock): boolean {
    if (this.height === other.height) return this.hash !== other.hash;
    return this.hasLaterView(other) && Number(this.finality.certificate.vote.justify_tip.height) < other.height;
  }
}

/** A final block, with the generations of its chain. */
export interface ChainHead {
  block: FinalBlock;
  generations: Generation[];
}

/** Returns the number that a transaction must carry. */
export function getGenerationNumber({ generations }: ChainHead): string {
  return generations.at(-1)?.number ?? "0";
}

/**
 * Returns whether one of `generations` voids the certificate of `block`: it precedes that recovery, and the block is above
 * the lock. Such a block may have survived, but only a later certificate shows that.
 */
export function isCertificateVoid(chain: ChainVerifier, block: FinalBlock, generations: Generation[]): boolean {
  return generations.some(({ number, lock_height: lockHeight, lock_header_hash: lockHash }) => {
    const isLocked =
      block.height < Number(lockHeight) || (block.height === Number(lockHeight) && block.hash === lockHash);
    return !isLocked && chain.getHighestView(block.finality) < BigInt(number);
  });
}

/**
 * Returns `head` without the generations of a running chain, and those whose lock is 0. The blocks that survive those keep
 * their earlier certificates, so only two producers that agree on a header tell it from a lost one.
 */
export function omitUnlockedGenerations({ block, generations }: ChainHead): ChainHead {
  return { block, generations: generations.filter((each) => !each.keeps_certificates && each.lock_height !== "0") };
}

/** Returns undefined without generations. */
export function findLowestLock(generations: Generation[]): number | undefined {
  return generations.length === 0 ? undefined : Math.min(...generations.map(({ lock_height }) => Number(lock_height)));
}
