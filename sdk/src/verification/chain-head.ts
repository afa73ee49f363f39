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
 * the lock. Such a block may have survived, and only header hashes show that.
 */
export function isCertificateVoid(chain: ChainVerifier, block: FinalBlock, generations: Generation[]): boolean {
  return generations.some(({ number, lock_height: lockHeight, lock_header_hash: lockHash }) => {
    const isLocked =
      block.height < Number(lockHeight) || (block.height === Number(lockHeight) && block.hash === lockHash);
    return !isLocked && chain.getHighestView(block.finality) < BigInt(number);
  });
}

/** Returns the generations of `head` that `other` lacks. A block has all those of its ancestors. */
export function listExtraGenerations(head: ChainHead, other: ChainHead): Generation[] {
  return head.generations.filter(({ number }) => !other.generations.some((each) => each.number === number));
}

/** Returns undefined without generations. */
export function findLowestLock(generations: Generation[]): number | undefined {
  return generations.length === 0 ? undefined : Math.min(...generations.map(({ lock_height }) => Number(lock_height)));
}
