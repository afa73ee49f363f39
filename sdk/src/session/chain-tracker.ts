import { randomBytes } from "node:crypto";

import {
  ByzantineError,
  ignoreErrorCodes,
  LedgerError,
  LostBlockError,
  toError,
  VerificationError,
} from "../errors.js";
import { type FinalityProof, finalityProofCodec, hashHeader } from "../format/chain.js";
import { defineResponse } from "../format/codec.js";
import { registryProofCodec } from "../format/registry.js";
import { Batcher } from "../transport/batcher.js";
import { Deadline } from "../transport/deadline.js";
import { hedgeDelayMs, type ProducerPool } from "../transport/producer-pool.js";
import { type Producer, RefusalError } from "../transport/producer.js";
import type { QueryScope } from "../transport/query-run.js";
import { handoverPage } from "../transport/responses.js";
import { isHistoryUnavailable } from "../transport/retry.js";
import {
  type ChainHead,
  FinalBlock,
  findLowestLock,
  getGenerationNumber,
  isCertificateVoid,
  omitUnlockedGenerations,
} from "../verification/chain-head.js";
import type { ChainVerifier, HandoverSource } from "../verification/chain-verifier.js";
import type { FinalOutcome } from "../verification/proofs.js";
import { certifiedHeadCodec, verifyReadCertificate } from "../verification/read-certificate.js";
import { type FinalRegistry, verifyRegistryProof } from "../verification/registry.js";

interface HeadRequest {
  scope: QueryScope;
  timeMs: number;
}

/** One producer's verified registry. */
interface HeadAnswer extends ChainHead {
  registry: FinalRegistry;
  /** A fork of the client's verifier, with that producer's hand-overs. */
  chain: ChainVerifier;
  /** The client's block, if that producer has proved another one at its height. */
  replacedBlock?: FinalBlock;
}

/** When a transaction was signed, on the clock of `performance.now`, and the head at that time. */
export interface SigningTime {
  timeMs: number;
  block: FinalBlock;
}

export const hashPrefixLength = 16;
const confirmedHashCountMax = 100_000;
const headerPageSize = 1024;
const linkedHeaderCountMax = 64 * headerPageSize;
/** The start of the process: any head that the client has is recent enough. */
export const anyTimeMs = 0;

/**
 * Follows the highest block that the client has verified, the head. A certificate stays valid after a restore has lost its
 * block, so every proof is checked against the head's generations. The head never moves to another chain: once it is lost,
 * every call fails with `chain_mismatch`.
 */
export class ChainTracker {
  #head: ChainHead | undefined;
  #registry: FinalRegistry | undefined;
  /** The head is at or above every block that was final at this time. */
  #currentTimeMs = -Infinity;
  #mismatch: LostBlockError | undefined;
  /** One of the deadlines of the last query for the head. */
  #queryDeadline: Deadline | undefined;
  /** By `formatHashKey`, the headers that are on the head's chain despite a void certificate. */
  readonly #confirmedHashes = new Map<string, string>();
  readonly #batcher = new Batcher(
    { batchSizeMax: Infinity, activeBatchCountMax: 1, delayPerActiveBatchMs: 0 },
    (requests: HeadRequest[]) => this.#serveRequests(requests),
  );

  constructor(
    private readonly chain: ChainVerifier,
    private readonly pool: ProducerPool,
  ) {
    chain.checkNewHandover = (finality) => this.#checkNewHandover(finality);
  }

  get mismatch(): LostBlockError | undefined {
    return this.#mismatch;
  }

  /** Needs an earlier `fetchHead`. */
  getHead(): ChainHead {
    if (this.#mismatch !== undefined) throw this.#mismatch;
    return this.#head as ChainHead;
  }

  /** Returns the `known_block` parameter, with which a producer on another chain refuses a request. */
  formatKnownBlock({ height, hash }: Pick<FinalBlock, "height" | "hash"> = this.getHead().block): string {
    return `${height}-${hash.slice(0, hashPrefixLength)}`;
  }

  /**
   * Returns a head that is at or above every block that was final at `timeMs`. Unless it has one, it needs two producers or
   * a read certificate, since one producer can replay an old or lost state.
   */
  async fetchHead(scope: QueryScope, timeMs = performance.now()): Promise<ChainHead> {
    if (this.#currentTimeMs >= timeMs || this.#mismatch !== undefined) return this.getHead();
    for (const deadline of scope.deadlines) deadline.blockingDeadline = this.#queryDeadline;
    await this.#batcher.processItem({ scope, timeMs });
    return this.getHead();
  }

  /** A lost hand-over would invalidate every later certificate, so one producer's is checked against a current head. */
  async #checkNewHandover(finality: FinalityProof): Promise<void> {
    const deadline = new Deadline(this.pool.attemptTimeoutMs);
    const query = deadline.limitPromise(this.fetchHead({ deadlines: [deadline] }));
    await ignoreErrorCodes(query, "timeout", "answer_unconfirmed");
    const block = new FinalBlock(finality);
    if (this.#isLost(block, this.getHead()))
      throw new VerificationError("handover_invalid", `a restore has lost the hand-over of block ${block.height}`);
  }

  async fetchRegistry(scope: QueryScope): Promise<FinalRegistry> {
    await this.fetchHead(scope, Infinity);
    return this.#registry as FinalRegistry;
  }

  /** Throws `unknown_account` if a current registry proof has too few accounts. Needs an earlier `fetchHead`. */
  async checkAccountExists(scope: QueryScope, accountId: number): Promise<void> {
    const exists = (registry?: FinalRegistry) => accountId < (registry?.proof.proof.account_count ?? 0);
    if (exists(this.#registry) || exists(await this.fetchRegistry(scope))) return;
    throw new LedgerError("unknown_account", `account ${accountId} does not exist`);
  }

  /** Throws unless the first header of the verified `finality` is on the head's chain. */
  async acceptBlock(scope: QueryScope, producer: Producer, finality: FinalityProof): Promise<FinalBlock> {
    const block = new FinalBlock(finality);
    // A later view can be that of a recovery.
    if (block.hasLaterView(this.getHead().block)) await this.fetchHead(scope);
    const head = this.getHead();
    this.#rejectLostBlock(producer, block, omitUnlockedGenerations(head));
    if (isCertificateVoid(this.chain, block, head.generations)) {
      if ((await this.#fetchConfirmedHash(scope, block.height)) === block.hash) return block;
      throw createLostError(producer, block.height);
    }
    if (block.contradicts(head.block)) throw this.#recordMismatch(head.block);
    if (block.height > head.block.height) this.#head = { ...head, block };
    return block;
  }

  /** The same for the proof of a state, which must not be below `heightMin` either. */
  async acceptState(scope: QueryScope, producer: Producer, finality: FinalityProof, heightMin: number): Promise<void> {
    checkHeight(producer, await this.acceptBlock(scope, producer, finality), heightMin);
  }

  /** The same for a receipt. It needs a head that was fetched since the start of the call. */
  async acceptReceipt(scope: QueryScope, producer: Producer, { receipt }: FinalOutcome): Promise<void> {
    const { height } = await this.acceptBlock(scope, producer, receipt.proof.finality);
    const { generation = "0" } = receipt.transaction;
    // After two restores, a generation can be lost although the second lock is above its blocks.
    if (generation !== "0" && !this.getHead().generations.some(({ number }) => number === generation)) {
      throw createLostError(producer, height);
    }
  }

  /** A block with a transaction that this process has signed is later than the signature, so it needs no query. */
  acceptOwnReceipt(producer: Producer, outcome: FinalOutcome, signingTime: SigningTime): void {
    const block = new FinalBlock(outcome.receipt.proof.finality);
    const head = this.getHead();
    this.#rejectLostBlock(producer, block, head);
    if (block.height <= signingTime.block.height) throw this.#recordMismatch(signingTime.block);
    if (block.contradicts(head.block)) throw this.#recordMismatch(head.block);
    if (block.height > head.block.height) this.#head = { ...head, block };
    this.#currentTimeMs = Math.max(this.#currentTimeMs, signingTime.timeMs);
  }

  /** Returns a verified proof whose headers start at `firstHeight`, and may end before or after `lastHeight`. */
  async fetchHeaders(
    producer: Producer,
    firstHeight: number,
    lastHeight: number,
    chain = this.chain,
  ): Promise<FinalityProof> {
    const query = { from_height: firstHeight, to_height: lastHeight };
    const finality = await producer.sendRequest({ path: "/v1/headers", query, response: finalityProofCodec });
    const { height } = await chain.verifyFinality(finality, createHandoverSource(producer));
    if (Number(height) === firstHeight) return finality;
    throw new VerificationError("response_invalid", `${producer.url} returned header ${height} for ${firstHeight}`);
  }

  /** Returns the block at `height` on the chain of `head`. */
  async fetchBlock(scope: QueryScope, height: number, head = this.getHead()): Promise<FinalBlock> {
    const lockedHead = omitUnlockedGenerations(head);
    const query = (producer: Producer) => this.#queryBlock(producer, height, lockedHead);
    const answerCount = lockedHead.generations.length < head.generations.length ? 2 : 1;
    const findConflict = (left: FinalBlock, right: FinalBlock) =>
      left.hash === right.hash
        ? undefined
        : new LedgerError("answer_unconfirmed", `no two producers agree on block ${height}. Add another to urls`);
    const soleQuery = async (producer: Producer) => this.#linkBlock(producer, await query(producer), head);
    const options = { answerCount, hedgeDelayMs, findConflict, soleQuery } as const;
    const [block] = await this.pool.collectAnswers(scope, query, options);
    return block as FinalBlock;
  }

  /** Throws unless the descendants of `block` lead to a confirmed header, or to a certificate that `head` does not void. */
  async #linkBlock(producer: Producer, block: FinalBlock, head: ChainHead): Promise<FinalBlock> {
    const hashes = new Map([[formatHashKey(block.height, head), block.hash]]);
    const isConfirmed = ({ height, hash }: FinalBlock) =>
      this.#confirmedHashes.get(formatHashKey(height, head)) === hash;
    for (let last = block; isCertificateVoid(this.chain, last, head.generations) && !isConfirmed(last);) {
      if (hashes.size > linkedHeaderCountMax) {
        const message = `block ${block.height} is over ${linkedHeaderCountMax} blocks below a later generation, so a second producer must confirm it. Add another to urls`;
        throw new RefusalError("answer_unconfirmed", message, false);
      }
      // A block that is not lost is below the head, whose certificate is not void.
      if (last.height >= head.block.height) throw createLostError(producer, block.height);
      const lastHeight = Math.min(last.height + headerPageSize, head.block.height);
      const { headers, certificate } = await this.fetchHeaders(producer, last.height + 1, lastHeight);
      if (headers[0]?.parent_hash !== last.hash) throw createLostError(producer, block.height);
      for (const header of headers) hashes.set(formatHashKey(Number(header.height) - 1, head), header.parent_hash);
      last = new FinalBlock({ headers: headers.slice(-1), certificate });
    }
    this.#addConfirmedHashes(hashes);
    return block;
  }

  async #fetchConfirmedHash(scope: QueryScope, height: number): Promise<string> {
    const key = formatHashKey(height, this.getHead());
    const hash = this.#confirmedHashes.get(key) ?? (await this.fetchBlock(scope, height)).hash;
    this.#addConfirmedHashes(new Map([[key, hash]]));
    return hash;
  }

  #addConfirmedHashes(hashes: Map<string, string>): void {
    if (this.#confirmedHashes.size + hashes.size > confirmedHashCountMax) this.#confirmedHashes.clear();
    for (const [key, hash] of hashes) this.#confirmedHashes.set(key, hash);
  }

  async #queryBlock(producer: Producer, height: number, head: ChainHead, chain = this.chain): Promise<FinalBlock> {
    const block = new FinalBlock(await this.fetchHeaders(producer, height, height, chain));
    this.#rejectLostBlock(producer, block, head, chain);
    return block;
  }

  /** Rejects the replay of a block that the client has not accepted, which must not stop it. */
  #rejectLostBlock(producer: Producer, block: FinalBlock, head: ChainHead, chain = this.chain): void {
    if (this.#isLost(block, head, chain)) throw createLostError(producer, block.height);
  }

  /** `chain` has verified `block`. */
  #isLost(block: FinalBlock, head: ChainHead, chain = this.chain): boolean {
    return (
      isCertificateVoid(chain, block, head.generations) ||
      (head.block.hasLaterView(block) && head.block.contradicts(block))
    );
  }

  async #serveRequests(requests: HeadRequest[]): Promise<undefined[]> {
    const scopes = [...new Set(requests.flatMap(({ scope, timeMs }) => (this.#currentTimeMs < timeMs ? scope : [])))];
    if (scopes.length > 0 && this.#mismatch === undefined)
      await this.#updateHead({ deadlines: scopes.flatMap(({ deadlines }) => deadlines) });
    return requests.map(() => undefined);
  }

  async #updateHead(scope: QueryScope): Promise<void> {
    const startTimeMs = performance.now();
    const latest = await this.#collectHeads(scope);
    this.chain.mergeFork(latest.chain);
    await this.#confirmHead(scope, latest, latest.replacedBlock);
    // A receipt can have advanced the head since the query.
    const block =
      this.#head !== undefined && this.#head.block.height > latest.block.height ? this.#head.block : latest.block;
    this.#head = { block, generations: latest.generations };
    this.#registry = latest.registry;
    this.#currentTimeMs = Math.max(this.#currentTimeMs, startTimeMs);
  }

  /** Returns a certified answer, or the later of two whose hand-overs agree, with the `replacedBlock` of either. */
  async #collectHeads(scope: QueryScope): Promise<HeadAnswer> {
    const [startTimeMs, startHead] = [performance.now(), this.#head];
    this.#queryDeadline = scope.deadlines[0];
    const lowerProducers = new Set<Producer>();
    const queryProducer = async (producer: Producer, challenge?: string) => {
      const answer = await this.#queryHead(producer, startHead, challenge);
      if (startHead === undefined || answer.replacedBlock !== undefined || this.#isLost(startHead.block, answer))
        return answer;
      this.#rejectLostBlock(producer, answer.block, startHead, answer.chain);
      // A current state is below a final block only until the holders release that block, unless it is lost.
      const hasWaited = performance.now() - startTimeMs >= this.pool.attemptTimeoutMs;
      if (hasWaited && answer.block.height < startHead.block.height) lowerProducers.add(producer);
      if (lowerProducers.size >= Math.min(2, this.pool.producerCount)) throw this.#recordMismatch(startHead.block);
      checkHeight(producer, answer.block, startHead.block.height);
      return answer;
    };
    let answers: HeadAnswer[];
    try {
      const soleQuery = (producer: Producer) => queryProducer(producer, randomBytes(32).toString("hex"));
      const options = { answerCount: 2, hedgeDelayMs, findConflict: findHeadConflict, soleQuery } as const;
      answers = await this.pool.collectAnswers(scope, queryProducer, options);
    } catch (error) {
      if (!(error instanceof VerificationError) || error.code !== "chain_mismatch") throw error;
      const lastHandover = startHead && this.chain.listHandovers(startHead.block.finality).at(-1);
      if (lastHandover !== undefined) this.reportConflict(lastHandover.finality);
      throw (this.#mismatch ??= new LostBlockError("chain_mismatch", error.message, undefined));
    }
    const [latest] = answers
      .filter(({ block, chain }) => !answers.some((other) => this.#isLost(block, other, chain)))
      .sort((left, right) => right.block.height - left.block.height);
    // A generation voids its own chain's certificate if the known hand-overs are those of a lost chain.
    if (latest === undefined) throw this.#recordMismatch((answers[0] as HeadAnswer).block);
    return { ...latest, replacedBlock: answers.find((answer) => answer.replacedBlock)?.replacedBlock };
  }

  async #queryHead(producer: Producer, head: ChainHead | undefined, challenge?: string): Promise<HeadAnswer> {
    const chain = this.chain.createFork();
    let replacedBlock: FinalBlock | undefined;
    const requestRegistry = (knownBlock?: string) => queryRegistry(producer, chain, knownBlock, challenge);
    const knownBlock = this.formatKnownBlock(head?.block ?? { height: 0, hash: hashHeader(chain.genesisHeader) });
    const registry = await requestRegistry(knownBlock).catch(async (error: unknown) => {
      if (head === undefined || !(error instanceof RefusalError) || error.code !== "chain_mismatch") throw error;
      if ((await this.#queryBlock(producer, head.block.height, head, chain)).hash === head.block.hash) {
        throw new VerificationError(
          "response_invalid",
          `${producer.url} denied block ${head.block.height}, and proved it`,
        );
      }
      replacedBlock = head.block;
      return requestRegistry();
    });
    return {
      block: new FinalBlock(registry.proof.finality),
      generations: registry.generations,
      registry,
      chain,
      replacedBlock,
    };
  }

  /** Throws unless the chain of `latest` has the head. */
  async #confirmHead(scope: QueryScope, latest: ChainHead, replacedBlock?: FinalBlock): Promise<void> {
    if (this.#head === undefined) return;
    const { block, generations } = this.#head;
    const listMissing = (listed: ChainHead["generations"], others: ChainHead["generations"]) =>
      listed.filter(({ number }) => !others.some((other) => other.number === number));
    const lostGenerations = listMissing(generations, latest.generations);
    const lastCommonHeight = findLowestLock([...lostGenerations, ...listMissing(latest.generations, generations)]);
    let isLost = replacedBlock !== undefined || lostGenerations.length > 0 || latest.block.contradicts(block);
    if (!isLost && isCertificateVoid(this.chain, block, latest.generations)) {
      const current = await this.fetchBlock(scope, block.height, latest).catch((error: unknown) => {
        if (isHistoryUnavailable(error)) return undefined;
        throw error;
      });
      isLost = current?.hash !== block.hash;
    }
    if (isLost) throw this.#recordMismatch(replacedBlock ?? block, lastCommonHeight);
  }

  #recordMismatch(lostBlock: FinalBlock, lastCommonHeight?: number): LostBlockError {
    if (this.#mismatch !== undefined) return this.#mismatch;
    const advice =
      lastCommonHeight === undefined
        ? "No generation declares that loss, so tell the operator. Check all earlier outcomes"
        : `The last common height is ${lastCommonHeight}. Check the outcomes above it`;
    const message = `the chain no longer has block ${lostBlock.height}, which this client has verified. ${advice}, then create a new client`;
    if (lastCommonHeight === undefined) this.reportConflict(lostBlock.finality);
    return (this.#mismatch = new LostBlockError("chain_mismatch", message, lastCommonHeight));
  }

  /** A producer that verifies the evidence alerts its operator. The client stops whether or not one does. */
  reportConflict(finality: FinalityProof): void {
    const request = { path: "/v1/conflicts", body: { finality }, response: defineResponse({}) };
    void Promise.allSettled(this.pool.listProducers().map((producer) => producer.sendRequest(request)));
  }
}

/** With a `challenge`, the holders must have certified that the registry's block is current. */
async function queryRegistry(
  producer: Producer,
  chain: ChainVerifier,
  knownBlock: string | undefined,
  challenge: string | undefined,
): Promise<FinalRegistry> {
  const request = { path: "/v1/registry", query: { known_block: knownBlock, challenge } };
  const source = createHandoverSource(producer);
  if (challenge === undefined)
    return verifyRegistryProof(chain, await producer.sendRequest({ ...request, response: registryProofCodec }), source);
  const head = await producer.sendRequest({ ...request, response: certifiedHeadCodec });
  const registry = await verifyRegistryProof(chain, head.registry, source);
  const membership = await chain.fetchNextMembership(new FinalBlock(head.registry.finality).header, source);
  verifyReadCertificate(chain.chainId, membership, challenge, head);
  return registry;
}

function findHeadConflict(left: HeadAnswer, right: HeadAnswer): Error | undefined {
  try {
    left.chain.checkCompatibility(right.chain, left.block.finality);
    right.chain.checkCompatibility(left.chain, right.block.finality);
    return undefined;
  } catch (error) {
    return toError(error);
  }
}

function formatHashKey(height: number, head: ChainHead): string {
  return `${height}-${getGenerationNumber(head)}`;
}

function createLostError(producer: Producer, height: number): ByzantineError {
  return new ByzantineError("proof_invalid", `${producer.url} proved block ${height}, which a restore has lost`);
}

function checkHeight(producer: Producer, { height }: FinalBlock, heightMin: number): void {
  if (height >= heightMin) return;
  throw new VerificationError(
    "proof_invalid",
    `${producer.url} proved the state of block ${height}, expected ${heightMin} or above`,
  );
}

/** The proofs of one response are verified concurrently, and share each page. */
export function createHandoverSource(producer: Producer): HandoverSource {
  const pages = new Map<number, ReturnType<HandoverSource>>();
  const fetchPage = async (firstEpoch: number) =>
    (await producer.sendRequest({ path: "/v1/handovers", query: { first_epoch: firstEpoch }, response: handoverPage }))
      .handovers;
  return (firstEpoch) => {
    const page = pages.get(firstEpoch) ?? fetchPage(firstEpoch);
    pages.set(firstEpoch, page);
    return page;
  };
}
