import { randomBytes } from "node:crypto";

import {
  ByzantineError,
  hasErrorCode,
  ignoreErrorCodes,
  LedgerError,
  LostBlockError,
  toError,
  VerificationError,
} from "../errors.js";
import { type FinalityProof, finalityProofCodec, hashHeader, type Header } from "../format/chain.js";
import { defineResponse } from "../format/codec.js";
import { registryProofCodec } from "../format/registry.js";
import { Batcher } from "../transport/batcher.js";
import { Deadline } from "../transport/deadline.js";
import { hedgeDelayMs, type ProducerPool } from "../transport/producer-pool.js";
import { type Producer, RefusalError } from "../transport/producer.js";
import type { QueryScope } from "../transport/query-run.js";
import { handoverPage } from "../transport/responses.js";
import { isHistoryUnavailable, isPermanent, waitBeforeRetry } from "../transport/retry.js";
import {
  type ChainHead,
  FinalBlock,
  findLowestLock,
  getGenerationNumber,
  isCertificateVoid,
  listExtraGenerations,
} from "../verification/chain-head.js";
import type { ChainVerifier, HandoverSource } from "../verification/chain-verifier.js";
import type { FinalOutcome } from "../verification/proofs.js";
import { certifiedHeadCodec, verifyReadCertificate } from "../verification/read-certificate.js";
import { type FinalRegistry, verifyRegistryProof } from "../verification/registry.js";
import { Ancestry, LostProofError, shortPageSize } from "./ancestry.js";

interface HeadRequest {
  scope: QueryScope;
  timeMs: number;
}

/** One producer's verified registry. */
interface HeadAnswer extends ChainHead {
  registry: FinalRegistry;
  /** A fork of the client's verifier, with that producer's hand-overs. */
  chain: ChainVerifier;
  producer: Producer;
  /** The producer's claim that its chain has the client's head. */
  hasKnownBlock: boolean;
}

/** A head that was current during its query, with the answers that led to it. */
interface FreshHead extends HeadAnswer {
  answers: HeadAnswer[];
}

/** When a transaction was signed, on the clock of `performance.now`, and the head at that time. */
export interface SigningTime {
  timeMs: number;
  block: FinalBlock;
}

export const hashPrefixLength = 16;
/** The start of the process: any head that the client has is recent enough. */
export const anyTimeMs = 0;

/**
 * Follows the highest block that the client has verified, the head. A certificate stays valid after a restore has lost its
 * block, so a block counts only as an ancestor of a fresh head. The head never moves to another chain: once it is lost,
 * every call fails with `chain_mismatch`.
 */
export class ChainTracker {
  /** Has the head. */
  #ancestry: Ancestry | undefined;
  #registry: FinalRegistry | undefined;
  /** The head is at or above every block that was final at this time. */
  #currentTimeMs = -Infinity;
  /** When `acceptSigningState` last saw a block above the head. */
  #signingStateTimeMs = anyTimeMs;
  #mismatch: LostBlockError | undefined;
  /** One of the deadlines of the last query for the head. */
  #queryDeadline: Deadline | undefined;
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
    return this.#getAncestry().head;
  }

  #getAncestry(): Ancestry {
    if (this.#mismatch !== undefined) throw this.#mismatch;
    return this.#ancestry as Ancestry;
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
    if (timeMs !== anyTimeMs) timeMs = Math.max(timeMs, this.#signingStateTimeMs);
    if (this.#currentTimeMs >= timeMs || this.#mismatch !== undefined) return this.getHead();
    for (const deadline of scope.deadlines) deadline.blockingQueries = this.#queryDeadline?.unconfirmedQueries;
    await this.#batcher.processItem({ scope, timeMs });
    return this.getHead();
  }

  /** A lost hand-over would invalidate every later certificate, so one producer's is checked against a current head. */
  async #checkNewHandover(finality: FinalityProof): Promise<void> {
    const deadline = new Deadline(this.pool.attemptTimeoutMs);
    const query = deadline.limitPromise(this.fetchHead({ deadlines: [deadline] }));
    const head = await ignoreErrorCodes(query, "timeout", "answer_unconfirmed");
    const block = new FinalBlock(finality);
    // The verifier has learned the hand-overs below that head. Without one, the hand-over may replace a dead producer.
    if (head === undefined || head.block.hash === block.hash || this.chain.hasHandover(block.header)) return;
    throw new VerificationError("handover_invalid", `the current chain lacks the hand-over of block ${block.height}`);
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

  /** Throws unless the first header of the verified `finality` is the head or its ancestor. */
  async acceptBlock(producer: Producer, finality: FinalityProof): Promise<void> {
    const block = new FinalBlock(finality);
    if (block.height > this.getHead().block.height && block.height > (await this.#renewHead()).block.height)
      throw new VerificationError(
        "proof_invalid",
        `${producer.url} proved block ${block.height} above the current one`,
      );
    const isCurrent = await this.#getAncestry()
      .hasBlock(block)
      .catch((thrown: unknown) => {
        if (thrown instanceof LostProofError && thrown.url === producer.url) return false;
        const error = toError(thrown);
        const message = `block ${block.height} of ${producer.url} is unconfirmed: ${error.message}`;
        // A producer reads each proof from its headers.
        if (hasErrorCode(thrown, "pruned")) throw new ByzantineError("proof_invalid", message);
        if (isPermanent(error) || hasErrorCode(thrown, "client_closed")) throw error;
        throw new VerificationError("proof_invalid", message);
      });
    if (!isCurrent) await this.#rejectAnswer(new LostProofError(producer, block.height));
  }

  /** Returns the result of `request`, which names no height above the head. A producer that lacks it may have been restored. */
  awaitResponse<Value>(request: Promise<Value>): Promise<Value> {
    return request.catch((error: unknown) => {
      if (hasErrorCode(error, "not_found")) return this.#rejectAnswer(error);
      throw error;
    });
  }

  /** Throws `chain_mismatch` instead of `error` if a restore has lost the head that the answer contradicts. */
  async #rejectAnswer(error: Error): Promise<never> {
    await this.#checkHeadSurvival();
    throw error;
  }

  /** Throws `chain_mismatch` if a fresh head shows that the head is lost. */
  async #checkHeadSurvival(): Promise<void> {
    await ignoreErrorCodes(this.#renewHead(), "proof_invalid");
  }

  /** The same for the first `headerCount` headers, which it returns. */
  async acceptHeaders(producer: Producer, finality: FinalityProof, headerCount: number): Promise<Header[]> {
    const headers = finality.headers.slice(0, headerCount);
    // The last header's hash covers the others.
    await this.acceptBlock(producer, { ...finality, headers: finality.headers.slice(headers.length - 1) });
    this.#getAncestry().addHeaders(headers);
    return headers;
  }

  /** The same for the proof of a state, which must not be below `heightMin` either. */
  async acceptState(producer: Producer, finality: FinalityProof, heightMin: number): Promise<void> {
    const block = new FinalBlock(finality);
    if (block.height < heightMin) await this.#checkHeadSurvival();
    await this.acceptBlock(producer, finality);
    checkHeight(producer, block, heightMin);
  }

  /**
   * The same for a state that only selects what to sign, and that no call returns. Above the head, a certificate that is
   * not void suffices, so a first payment needs no header. The next read fetches a head that includes that state.
   */
  async acceptSigningState(producer: Producer, finality: FinalityProof, heightMin: number): Promise<void> {
    const [block, head] = [new FinalBlock(finality), this.getHead()];
    if (block.height <= head.block.height || isCertificateVoid(this.chain, block, head.generations))
      return this.acceptState(producer, finality, heightMin);
    this.#signingStateTimeMs = performance.now();
  }

  /** The same for receipts, which share their header queries. It needs a head that was fetched since the start of the call. */
  async acceptReceipts(producer: Producer, outcomes: FinalOutcome[]): Promise<void> {
    if (outcomes.some(({ height }) => height > this.getHead().block.height)) await this.#renewHead();
    const lostOutcome = outcomes.find((outcome) => this.hasLostGeneration(outcome));
    if (lostOutcome !== undefined) await this.#rejectAnswer(new LostProofError(producer, lostOutcome.height));
    const proofs = new Set(outcomes.map(({ receipt }) => receipt.proof.finality));
    await Promise.all([...proofs].map((finality) => this.acceptBlock(producer, finality)));
  }

  /** Returns false if only its certificate supports an accepted receipt, so that a rollback may have lost it. */
  isLinked({ height }: FinalOutcome): boolean {
    return this.#getAncestry().findHash(height) !== undefined;
  }

  /** Returns whether the head's chain never had the generation that the transaction names, or has ended it below its block. */
  hasLostGeneration({ height, receipt: { transaction } }: FinalOutcome): boolean {
    const [head, { generation }] = [this.getHead(), transaction];
    if (generation === undefined || generation === getGenerationNumber(head)) return false;
    const isListed = generation === "0" || head.generations.some(({ number }) => number === generation);
    return !isListed || height > head.block.height;
  }

  /** A block with a transaction that this process has signed is later than the signature, so it is a fresh head itself. */
  async acceptOwnReceipt(producer: Producer, outcome: FinalOutcome, signingTime: SigningTime): Promise<void> {
    const block = new FinalBlock(outcome.receipt.proof.finality);
    const ancestry = this.#getAncestry();
    const { head } = ancestry;
    const hasOtherHash = (ancestry.findHash(block.height) ?? block.hash) !== block.hash;
    if (hasOtherHash || outcome.receipt.transaction.generation !== getGenerationNumber(head)) {
      // A restore since the signature may have lost the block, or the head.
      await this.#renewHead();
      return this.acceptReceipts(producer, [outcome]);
    }
    if (block.height <= signingTime.block.height) throw this.#recordMismatch(signingTime.block);
    if (block.height > head.block.height) ancestry.advanceHead({ ...head, block });
    this.#currentTimeMs = Math.max(this.#currentTimeMs, signingTime.timeMs);
  }

  /** It has its own deadline, because the attempt that needs it may be a hedge whose call has ended. */
  async #renewHead(): Promise<ChainHead> {
    try {
      return await this.fetchHead({ deadlines: [new Deadline(2 * this.pool.attemptTimeoutMs)] });
    } catch (error) {
      if (!hasErrorCode(error, "timeout", "answer_unconfirmed")) throw error;
      throw new VerificationError("proof_invalid", `no current head confirms the proof: ${error.message}`);
    }
  }

  /** Returns a verified proof whose headers start at `firstHeight`, and may end before or after `lastHeight`. */
  async fetchHeaders(producer: Producer, firstHeight: number, lastHeight: number): Promise<FinalityProof> {
    const query = { from_height: firstHeight, to_height: lastHeight };
    const finality = await producer.sendRequest({ path: "/v1/headers", query, response: finalityProofCodec });
    const { height } = await this.chain.verifyFinality(finality, createHandoverSource(producer));
    if (Number(height) === firstHeight) return finality;
    throw new VerificationError("response_invalid", `${producer.url} returned header ${height} for ${firstHeight}`);
  }

  /**
   * Returns the header hash at `height` on the head's chain, or undefined if that stays lower for `attemptTimeoutMs`: a
   * fresh head is below a final block only until the holders release that block, unless it is lost.
   */
  async fetchHash(scope: QueryScope, height: number): Promise<string | undefined> {
    const deadline = new Deadline(this.pool.attemptTimeoutMs);
    for (let failureCount = 0; height > this.getHead().block.height; failureCount++) {
      if (deadline.isExpired()) return undefined;
      await waitBeforeRetry(undefined, failureCount);
      await this.fetchHead(scope);
    }
    return this.#getAncestry().fetchHash(scope, height);
  }

  async #serveRequests(requests: HeadRequest[]): Promise<undefined[]> {
    const scopes = [...new Set(requests.flatMap(({ scope, timeMs }) => (this.#currentTimeMs < timeMs ? scope : [])))];
    if (scopes.length > 0 && this.#mismatch === undefined)
      await this.#updateHead({ deadlines: scopes.flatMap(({ deadlines }) => deadlines) });
    return requests.map(() => undefined);
  }

  async #updateHead(scope: QueryScope): Promise<void> {
    const [startTimeMs, startHead] = [performance.now(), this.#ancestry?.head];
    const latest = await this.#collectHeads(scope, startHead);
    this.chain.mergeFork(latest.chain);
    const producers = new Set([latest, ...latest.answers].map(({ producer }) => producer));
    const latestHead = { block: latest.block, generations: latest.generations };
    const createAncestry = (linkLengthMax?: number) =>
      new Ancestry(this.chain, this.pool, this.fetchHeaders.bind(this), latestHead, producers, linkLengthMax);
    // Every read renews the head, so a link to the previous one must fit one request.
    const ancestry = createAncestry(shortPageSize - 1);
    const claimCount = latest.answers.filter(({ hasKnownBlock }) => hasKnownBlock).length;
    // A receipt can advance the head at any time.
    let head = startHead;
    if (head !== undefined) await this.#confirmHead(scope, head, ancestry, claimCount >= 2);
    while (this.#ancestry !== undefined && this.#ancestry.head !== head)
      await this.#confirmHead(scope, (head = this.#ancestry.head), ancestry, false);
    if (head === undefined || listExtraGenerations(latest, head).length > 0) this.#ancestry = createAncestry();
    else this.#ancestry?.advanceHead(head.block.height > latest.block.height ? head : latestHead, producers);
    this.#registry = latest.registry;
    this.#currentTimeMs = Math.max(this.#currentTimeMs, startTimeMs);
  }

  /** Returns a block that two producers agree on, or that has a read certificate. */
  async #collectHeads(scope: QueryScope, startHead: ChainHead | undefined): Promise<FreshHead> {
    const startTimeMs = performance.now();
    this.#queryDeadline = scope.deadlines[0];
    const lowerProducers = new Set<Producer>();
    const queryProducer = async (producer: Producer, challenge?: string) => {
      const answer = await this.#queryHead(producer, startHead, challenge);
      if (startHead === undefined || listExtraGenerations(answer, startHead).length > 0) return answer;
      // A current state is below a final block only until the holders release that block, unless it is lost.
      const hasWaited = performance.now() - startTimeMs >= this.pool.attemptTimeoutMs;
      if (hasWaited && answer.block.height < startHead.block.height) lowerProducers.add(producer);
      if (lowerProducers.size >= Math.min(2, this.pool.producerCount)) throw this.#recordLoss(startHead, answer);
      checkHeight(producer, answer.block, startHead.block.height);
      return answer;
    };
    const soleQuery = (producer: Producer) => queryProducer(producer, randomBytes(32).toString("hex"));
    try {
      const options = { answerCount: 2, hedgeDelayMs, findConflict: findHeadConflict, soleQuery } as const;
      const answers = await this.pool.collectAnswers(scope, queryProducer, options);
      const first = answers[0] as HeadAnswer;
      if (answers.every(({ block }) => block.hash === first.block.hash)) return { ...first, answers };
      // Retired holders can sign a challenge, so the hand-overs must still be those of both producers.
      const queryCertified = async (producer: Producer) => {
        const certified = await soleQuery(producer);
        const conflict = answers.map((answer) => findHeadConflict(answer, certified)).find(Boolean);
        if (conflict !== undefined) throw conflict;
        return certified;
      };
      return { ...(await this.pool.runQuery(scope, queryCertified, hedgeDelayMs)), answers };
    } catch (error) {
      if (!(error instanceof VerificationError) || error.code !== "chain_mismatch") throw error;
      const lastHandover = startHead && this.chain.listHandovers(startHead.block.finality).at(-1);
      if (lastHandover !== undefined) this.reportConflict(lastHandover.finality);
      throw (this.#mismatch ??= new LostBlockError("chain_mismatch", error.message, undefined));
    }
  }

  async #queryHead(producer: Producer, head: ChainHead | undefined, challenge?: string): Promise<HeadAnswer> {
    const chain = this.chain.createFork();
    let hasKnownBlock = true;
    const requestRegistry = (knownBlock?: string) => queryRegistry(producer, chain, knownBlock, challenge);
    const knownBlock = this.formatKnownBlock(head?.block ?? { height: 0, hash: hashHeader(chain.genesisHeader) });
    const registry = await requestRegistry(knownBlock).catch((error: unknown) => {
      if (head === undefined || !(error instanceof RefusalError) || error.code !== "chain_mismatch") throw error;
      hasKnownBlock = false;
      return requestRegistry();
    });
    const block = new FinalBlock(registry.proof.finality);
    return { block, generations: registry.generations, registry, chain, producer, hasKnownBlock };
  }

  /** Throws unless `head` is on the chain of `latest`. `isClaimed` says that two producers have accepted it as `known_block`. */
  async #confirmHead(scope: QueryScope, head: ChainHead, latest: Ancestry, isClaimed: boolean): Promise<void> {
    const { block } = head;
    const hasNewGeneration = listExtraGenerations(latest.head, head).length > 0;
    let isLost = listExtraGenerations(head, latest.head).length > 0;
    if (block.height > latest.head.block.height) {
      // Without a new generation, it is the block of a receipt that has arrived since the query began.
      isLost ||= hasNewGeneration;
    } else if (!isLost) {
      // A producer accepts a `known_block` that it has pruned, so that claim does not count across a restore.
      const hash =
        latest.findHash(block.height) ??
        (isClaimed && !hasNewGeneration
          ? block.hash
          : await latest.fetchHash(scope, block.height).catch((error: unknown) => {
              if (!isHistoryUnavailable(error)) throw error;
              return isCertificateVoid(this.chain, block, latest.head.generations) ? undefined : block.hash;
            }));
      isLost = hash !== block.hash;
    }
    if (isLost) throw this.#recordLoss(head, latest.head);
  }

  #recordLoss(lostHead: ChainHead, latest: ChainHead): LostBlockError {
    const generations = [...listExtraGenerations(lostHead, latest), ...listExtraGenerations(latest, lostHead)];
    const lockHeight = findLowestLock(generations);
    // A generation whose lock covers the lost block does not explain the loss.
    return this.#recordMismatch(lostHead.block, (lockHeight ?? 0) < lostHead.block.height ? lockHeight : undefined);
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
