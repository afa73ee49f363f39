import { ByzantineError, LedgerError, toError } from "../errors.js";
import { type FinalityProof, hashHeader, type Header } from "../format/chain.js";
import { defineResponse } from "../format/codec.js";
import { Batcher } from "../transport/batcher.js";
import { type BatchProgress, Deadline } from "../transport/deadline.js";
import { PageLimit } from "../transport/page-limit.js";
import { hedgeDelayMs, type ProducerPool } from "../transport/producer-pool.js";
import { type Producer, RefusalError } from "../transport/producer.js";
import type { QueryScope } from "../transport/query-run.js";
import { isHistoryUnavailable, isPermanent, waitBeforeRetry } from "../transport/retry.js";
import { type ChainHead, FinalBlock, isCertificateVoid } from "../verification/chain-head.js";
import type { ChainVerifier } from "../verification/chain-verifier.js";

/** Returns a verified proof whose headers start at `firstHeight`, and may end before or after `lastHeight`. */
export type HeaderSource = (producer: Producer, firstHeight: number, lastHeight: number) => Promise<FinalityProof>;

/** Both ends are inclusive. */
interface HeightRange {
  firstHeight: number;
  lastHeight: number;
}

/** The hashes of consecutive headers of one producer. */
interface HeaderRun {
  firstHeight: number;
  hashes: string[];
  last: FinalBlock;
  /** Only its certificate supports the run, so it is not cached. */
  isUnlinked?: boolean;
}

const hashCountMax = 100_000;
const headerPageSize = 1024;
const linkedHeaderCountMax = 64 * headerPageSize;
/** A request for this many headers costs one query of a token's quota, and any longer one 100. */
export const shortPageSize = 16;
/** Up to this length, a run is read in short pages. */
const shortRunLengthMax = 16 * shortPageSize;
const concurrentRangeCountMax = 32;

/**
 * The header hashes of the ancestors of a fresh head. A hash counts once two producers have given it after a read barrier,
 * or once `parent_hash` links it to a known one. Where neither is within reach, a certificate that no generation voids
 * replaces them.
 */
export class Ancestry {
  readonly #hashes = new Map<number, string>();
  readonly #pageLimit: PageLimit;
  readonly #batcher = new Batcher(
    { batchSizeMax: Infinity, activeBatchCountMax: 8, delayPerActiveBatchMs: 0 },
    (heights: number[]) => this.#queryHashes(heights),
  );

  /**
   * `currentProducers` have passed a read barrier since the query for `head` began. A block that is over `linkLengthMax`
   * below the head is linked only if its certificate is void.
   */
  constructor(
    private readonly chain: ChainVerifier,
    private readonly pool: ProducerPool,
    private readonly fetchHeaders: HeaderSource,
    public head: ChainHead,
    private currentProducers: Set<Producer>,
    private readonly linkLengthMax = 8 * shortPageSize,
  ) {
    this.#pageLimit = new PageLimit(headerPageSize, pool.attemptTimeoutMs);
  }

  /** The previous head must be an ancestor of `head`. */
  advanceHead(head: ChainHead, currentProducers = this.currentProducers): void {
    this.#addHashes(this.head.block.height, [this.head.block.hash]);
    [this.head, this.currentProducers] = [head, currentProducers];
  }

  findHash(height: number): string | undefined {
    const { block } = this.head;
    if (height === block.height) return block.hash;
    return height === block.height - 1 ? block.header.parent_hash : this.#hashes.get(height);
  }

  /** Records linked `headers` if the last one is known. */
  addHeaders(headers: Header[]): void {
    const last = headers.at(-1) as Header;
    if (this.findHash(Number(last.height)) !== hashHeader(last)) return;
    const parentHashes = headers.map((header) => header.parent_hash);
    this.#addHashes(Number(last.height) - headers.length, parentHashes);
  }

  /** Returns whether the verified `block`, which is not above the head, is its ancestor. Throws if that stays unknown. */
  async hasBlock(block: FinalBlock): Promise<boolean> {
    const knownHash = this.findHash(block.height);
    if (knownHash !== undefined) return knownHash === block.hash;
    const isSole = this.pool.producerCount === 1;
    if (isSole && this.#canOmitLink(block)) return true;
    const hash = await this.#batcher.processItem(block.height);
    if (!(hash instanceof Error)) return hash === block.hash;
    if (!isSole && isHistoryUnavailable(hash) && !this.#isVoid(block)) return true;
    throw hash;
  }

  /** Returns the hash at `height`, which is not above the head. */
  async fetchHash(scope: QueryScope, height: number): Promise<string> {
    for (let failureCount = 0; ; failureCount++) {
      const hash = this.findHash(height) ?? (await this.#batcher.processItem(height));
      if (!(hash instanceof Error)) return hash;
      this.pool.checkOpen();
      if (isPermanent(hash)) throw hash;
      for (const deadline of scope.deadlines) deadline.lastError = hash;
      if (scope.deadlines.every((deadline) => deadline.isExpired()))
        throw hash instanceof LostProofError ? (scope.deadlines[0] as Deadline).createTimeoutError() : hash;
      await waitBeforeRetry(hash, failureCount);
    }
  }

  async #queryHashes(heights: number[]): Promise<(string | Error)[]> {
    const results = new Map<number, string | Error>();
    const ranges = groupHeights(heights).values();
    // The ranges share the token's quota, so each waits while another advances.
    const progress = { lastOutcomeTimeMs: 0 };
    const queryRanges = async () => {
      for (const range of ranges) {
        const run = await this.#queryRange(range, progress).catch(toError);
        for (let height = range.firstHeight; height <= range.lastHeight; height++)
          results.set(height, run instanceof Error ? run : (run.hashes[height - run.firstHeight] as string));
      }
    };
    await Promise.all(Array.from({ length: Math.min(heights.length, concurrentRangeCountMax) }, queryRanges));
    return heights.map((height) => results.get(height) as string | Error);
  }

  /** It has its own deadline, so that a block which nobody confirms keeps no call from the next producer. */
  async #queryRange(range: HeightRange, progress: BatchProgress): Promise<HeaderRun> {
    let linkedHeightMax = 0;
    const recordProgress = (height: number) => {
      if (height > linkedHeightMax) [linkedHeightMax, progress.lastOutcomeTimeMs] = [height, performance.now()];
    };
    const failedProducers = new Set<Producer>();
    const runs = new Map<Producer, HeaderRun>();
    const controller = new AbortController();
    const query = async (producer: Producer) => {
      try {
        await this.#passBarrier(producer);
        const run = await this.#readRun(producer, range, recordProgress);
        runs.set(producer, run);
        failedProducers.delete(producer);
        return run;
      } catch (error) {
        failedProducers.add(producer);
        throw error;
      }
    };
    const soleQuery = async (producer: Producer) => {
      const lastHeight = this.#findKnownHeight(range.lastHeight, shortPageSize - 1) ?? range.lastHeight;
      const isAlone = this.pool.listProducers().every((other) => other === producer || failedProducers.has(other));
      try {
        const run = runs.get(producer) ?? (await this.#readRun(producer, { ...range, lastHeight }, recordProgress));
        return await this.#linkRun(producer, run, { isAlone, isDisputed: runs.size > 1 }, recordProgress);
      } catch (error) {
        if (error instanceof LostProofError && isAlone) controller.abort(error);
        throw error;
      }
    };
    const findConflict = (left: HeaderRun, right: HeaderRun) =>
      left.last.hash === right.last.hash
        ? undefined
        : new LedgerError(
            "answer_unconfirmed",
            `no two producers agree on block ${range.lastHeight}. Add another to urls`,
          );
    const scope = { deadlines: [new Deadline(2 * this.pool.attemptTimeoutMs, progress, controller.signal)] };
    const options = { answerCount: 2, hedgeDelayMs, findConflict, soleQuery, isSoleQueryDecisive: true } as const;
    const [run] = (await this.pool.collectAnswers(scope, query, options).catch((error: unknown) => {
      controller.signal.throwIfAborted();
      throw error;
    })) as [HeaderRun];
    if (run.isUnlinked !== true) this.#addHashes(run.firstHeight, run.hashes);
    return run;
  }

  /** A node that has missed a restore still serves the lost headers, but no registry. */
  async #passBarrier(producer: Producer): Promise<void> {
    const { currentProducers } = this;
    if (currentProducers.has(producer)) return;
    await producer.sendRequest({ path: "/v1/registry", response: defineResponse({}) });
    currentProducers.add(producer);
  }

  /** Returns the headers of `range`, or with `prefix` those of both. */
  async #readRun(
    producer: Producer,
    { firstHeight, lastHeight }: HeightRange,
    recordProgress: (height: number) => void,
    prefix?: HeaderRun,
  ): Promise<HeaderRun> {
    const hashes = [...(prefix?.hashes ?? [])];
    let last = prefix?.last;
    const pageSize = lastHeight - firstHeight < shortRunLengthMax ? shortPageSize : headerPageSize;
    for (let height = firstHeight; height <= lastHeight; height = last.height + 1) {
      const finality = await this.#pageLimit.fetchPage((rowCount) =>
        this.fetchHeaders(producer, height, Math.min(lastHeight, height + Math.min(rowCount, pageSize) - 1)),
      );
      const headers = finality.headers.slice(0, lastHeight - height + 1);
      if (last !== undefined && headers[0]?.parent_hash !== last.hash) throw new LostProofError(producer, last.height);
      last = new FinalBlock({ ...finality, headers: finality.headers.slice(headers.length - 1) });
      hashes.push(...headers.slice(1).map((header) => header.parent_hash), last.hash);
      recordProgress(last.height);
    }
    return { firstHeight: prefix?.firstHeight ?? firstHeight, hashes, last: last as FinalBlock };
  }

  /** Extends `start` up to a known hash. With `isAlone` every other producer has failed, and with `isDisputed` one differs. */
  async #linkRun(
    producer: Producer,
    start: HeaderRun,
    { isAlone, isDisputed }: { isAlone: boolean; isDisputed: boolean },
    recordProgress: (height: number) => void,
  ): Promise<HeaderRun> {
    for (let run = start; ;) {
      const { height, hash } = run.last;
      const knownHash = this.findHash(height);
      if (knownHash === hash) return run;
      if (knownHash !== undefined) throw new LostProofError(producer, start.last.height);
      if (!isDisputed && this.#canOmitLink(run.last)) {
        if (isAlone) return { ...run, isUnlinked: run === start };
        throw new LedgerError("answer_unconfirmed", `block ${height} awaits a second producer`);
      }
      if (run.hashes.length > linkedHeaderCountMax) {
        const message = `block ${start.last.height} is over ${linkedHeaderCountMax} blocks below the known ones, so a second producer must confirm it. Add another to urls`;
        throw new RefusalError("answer_unconfirmed", message, false);
      }
      const lastHeight = this.#findKnownHeight(height, headerPageSize) ?? height + headerPageSize;
      run = await this.#readRun(producer, { firstHeight: height + 1, lastHeight }, recordProgress, run);
    }
  }

  /** Returns the lowest height with a known hash at most `distanceMax` above `height`. */
  #findKnownHeight(height: number, distanceMax: number): number | undefined {
    for (let candidate = height + 1; candidate <= height + distanceMax; candidate++)
      if (this.findHash(candidate) !== undefined) return candidate;
    return undefined;
  }

  #canOmitLink(block: FinalBlock): boolean {
    return this.head.block.height - block.height > this.linkLengthMax && !this.#isVoid(block);
  }

  #isVoid(block: FinalBlock): boolean {
    return isCertificateVoid(this.chain, block, this.head.generations);
  }

  #addHashes(firstHeight: number, hashes: string[]): void {
    if (this.#hashes.size + hashes.length > hashCountMax) this.#hashes.clear();
    for (const [offset, hash] of hashes.entries()) this.#hashes.set(firstHeight + offset, hash);
  }
}

function groupHeights(heights: number[]): HeightRange[] {
  const ranges: HeightRange[] = [];
  for (const height of [...new Set(heights)].sort((left, right) => left - right)) {
    const range = ranges.at(-1);
    if (
      range !== undefined &&
      height - range.lastHeight <= shortPageSize &&
      height - range.firstHeight < headerPageSize
    )
      range.lastHeight = height;
    else ranges.push({ firstHeight: height, lastHeight: height });
  }
  return ranges;
}

/** `producer` has proved a block that the head, or its own later headers, contradict. */
export class LostProofError extends ByzantineError {
  readonly url: string;

  constructor(producer: Producer, height: number) {
    super("proof_invalid", `${producer.url} proved block ${height}, which a restore has lost`);
    this.url = producer.url;
  }
}
