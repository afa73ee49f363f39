import { setTimeout as sleep } from "node:timers/promises";

import { ByzantineError, hasErrorCode, LedgerError, LostBlockError, toError, VerificationError } from "../errors.js";
import type { Deadline } from "./deadline.js";
import type { ProducerPool } from "./producer-pool.js";
import type { Producer } from "./producer.js";
import { FailureLog, isPermanent, waitBeforeRetry } from "./retry.js";

/** The calls that wait for a query. */
export interface QueryScope {
  /** The query is repeated until all of them have expired. There is at least one. */
  deadlines: readonly Deadline[];
}

/** Includes the verification of the response. */
export type Query<Value> = (producer: Producer) => Promise<Value>;

export interface QueryOptions<Value> {
  /** With 2, one answer suffices only if the pool has one producer. Otherwise the query fails with `answer_unconfirmed`. */
  answerCount: 1 | 2;
  /** Its answer is known, and counts as one. It suffices if all others fail, and one of them is exposed as the liar. */
  firstProducer?: Producer;
  /** Without it, the next producer is asked only after a failure. */
  hedgeDelayMs?: number;
  /** With it, two answers suffice only if it returns no error for them. */
  findConflict?: (left: Value, right: Value) => Error | undefined;
  /** Its answer needs no second one. It replaces the query if the pool has one producer, and follows an unconfirmed answer. */
  soleQuery?: Query<Value>;
  /** `soleQuery` also decides between conflicting answers. */
  isSoleQueryDecisive?: boolean;
}

/** A second producer has this long to confirm an answer before `soleQuery` starts. It exceeds the delay of a hedge. */
const soleQueryDelayMs = 500;

/** Sends one query to as many producers as it takes, and repeats it at each that fails. */
export class QueryRun<Value> {
  readonly #answers: Value[] = [];
  /** In order of preference. */
  readonly #unaskedProducers: Producer[];
  readonly #failures: FailureLog;
  readonly #answerCountMin: number;
  #conflict: Error | undefined;
  #activeCount = 0;
  #settlement: { resolve(answers: Value[]): void; reject(error: Error): void } | undefined;

  constructor(
    private readonly pool: ProducerPool,
    private readonly scope: QueryScope,
    private readonly query: Query<Value>,
    private readonly options: QueryOptions<Value>,
  ) {
    this.#unaskedProducers = pool.listProducers().filter((producer) => producer !== options.firstProducer);
    this.#answerCountMin = Math.min(options.answerCount, this.pool.producerCount);
    this.#failures = pool.createFailureLog();
  }

  /** Returns the answers that end the query, without that of `firstProducer`. */
  collectAnswers(): Promise<Value[]> {
    return new Promise((resolve, reject) => {
      this.#settlement = { resolve, reject };
      if (this.#getAnswerCount() === this.#answerCountMin) resolve([]);
      for (let count = this.#getAnswerCount(); count < this.#answerCountMin; count++) this.#startNextProducer();
    });
  }

  #getAnswerCount(): number {
    return this.#answers.length + (this.options.firstProducer === undefined ? 0 : 1);
  }

  #isExpired(): boolean {
    return this.scope.deadlines.every((deadline) => deadline.isExpired());
  }

  #askNextProducer(): void {
    if (this.#settlement !== undefined && !this.#isExpired()) this.#startNextProducer();
  }

  #startNextProducer(): void {
    const producer = this.#unaskedProducers.shift();
    if (producer !== undefined) void this.#askProducer(producer);
  }

  async #askProducer(producer: Producer): Promise<void> {
    this.#activeCount++;
    let isReplaced = false;
    const replaceProducer = () => {
      if (this.#settlement !== undefined) this.pool.reportFailure(producer);
      if (!isReplaced) this.#askNextProducer();
      isReplaced = true;
    };
    const { hedgeDelayMs } = this.options;
    const hedgeTimer = hedgeDelayMs === undefined ? undefined : setTimeout(replaceProducer, hedgeDelayMs);
    for (let failureCount = 0; ; failureCount++) {
      const error = await this.#runAttempt(producer);
      clearTimeout(hedgeTimer);
      this.#checkCompletion();
      if (error === undefined) {
        if (this.#conflict !== undefined) this.#askNextProducer();
        await this.#askSoleProducer(producer);
        break;
      }
      replaceProducer();
      if (this.#settlement !== undefined) await waitBeforeRetry(error, isPermanent(error) ? Infinity : failureCount);
      if (this.#settlement === undefined || this.#isExpired()) break;
    }
    if (--this.#activeCount === 0) this.#settle(this.#createFinalError());
  }

  /** Repeats `soleQuery` at a producer that has answered, while no other confirms or contradicts it. */
  async #askSoleProducer(producer: Producer): Promise<void> {
    const { soleQuery } = this.options;
    const isNeeded = () => this.#settlement !== undefined && !this.#isExpired() && !this.#blocksSoleQuery();
    if (soleQuery === undefined || !isNeeded()) return;
    if (this.#failures.errors.size + 1 < this.pool.producerCount) await sleep(soleQueryDelayMs, 0, { ref: false });
    for (let failureCount = 0; isNeeded(); failureCount++) {
      try {
        this.pool.checkOpen();
        const answer = await soleQuery(producer);
        if (isNeeded()) this.#settle([answer]);
      } catch (thrown) {
        const error = this.#recordError(thrown);
        if (isPermanent(error) || !isNeeded()) return;
        await waitBeforeRetry(error, failureCount);
      }
    }
  }

  async #runAttempt(producer: Producer): Promise<Error | undefined> {
    try {
      this.pool.checkOpen();
      const query = this.pool.producerCount === 1 ? (this.options.soleQuery ?? this.query) : this.query;
      const answer = await query(producer);
      this.#failures.errors.delete(producer);
      if (this.#settlement !== undefined) this.#addAnswer(answer);
      return undefined;
    } catch (thrown) {
      const error = this.#recordError(thrown);
      this.#failures.errors.set(producer, error);
      return error;
    }
  }

  #recordError(thrown: unknown): Error {
    const error = toError(thrown);
    if (error instanceof LostBlockError || hasErrorCode(error, "client_closed")) this.#settle(error);
    if (this.#settlement !== undefined) for (const deadline of this.scope.deadlines) deadline.lastError = error;
    return error;
  }

  #addAnswer(answer: Value): void {
    for (const earlier of this.#answers) {
      const conflict = this.options.findConflict?.(earlier, answer);
      if (conflict === undefined) this.#settle([earlier, answer]);
      this.#conflict ??= conflict;
    }
    this.#answers.push(answer);
    if (this.#conflict === undefined && this.#getAnswerCount() >= this.#answerCountMin) this.#settle([answer]);
  }

  #checkCompletion(): void {
    if (this.#settlement === undefined) return;
    const refusal = this.#failures.findConfirmedRefusal();
    if (this.#getAnswerCount() === 0) {
      if (refusal !== undefined) this.#settle(refusal);
      return;
    }
    const errors = [...this.#failures.errors.values()];
    const haveOthersFailed = this.options.firstProducer !== undefined && errors.length + 1 === this.pool.producerCount;
    if (haveOthersFailed && errors.some((error) => error instanceof ByzantineError)) {
      this.#settle([]);
      return;
    }
    const refusalCount = errors.filter(isPermanent).length;
    const canOthersAnswer = this.#getAnswerCount() + refusalCount < this.pool.producerCount;
    const canAnswerAlone = this.options.soleQuery !== undefined && refusal === undefined && !this.#blocksSoleQuery();
    if (!canOthersAnswer && !canAnswerAlone) {
      this.#settle(refusal ?? this.#createFinalError());
    } else {
      for (const deadline of this.scope.deadlines) deadline.unconfirmedQueries.add(this);
    }
  }

  #blocksSoleQuery(): boolean {
    return this.options.isSoleQueryDecisive !== true && this.#findConflict() !== undefined;
  }

  /** Returns the conflict of two answers, or of a certificate with the known hand-overs. */
  #findConflict(): Error | undefined {
    const isConflict = (error: Error) => error instanceof VerificationError && error.code === "chain_mismatch";
    return this.#conflict ?? [...this.#failures.errors.values()].find(isConflict);
  }

  #createFinalError(): Error {
    if (this.#getAnswerCount() > 0) return this.#findConflict() ?? this.createUnconfirmedError();
    return this.#failures.findHistoryError() ?? (this.scope.deadlines[0] as Deadline).createTimeoutError();
  }

  createUnconfirmedError(): LedgerError {
    const failures = [...this.#failures.errors.values()].map(({ message }) => ` (${message})`).join("");
    return new LedgerError(
      "answer_unconfirmed",
      `no second one of the ${this.pool.producerCount} URLs has confirmed the answer${failures}. ` +
        "Retry, or add the URL of another producer or archive to urls",
    );
  }

  #settle(result: Value[] | Error): void {
    if (result instanceof Error) this.#settlement?.reject(result);
    else this.#settlement?.resolve(result);
    this.#settlement = undefined;
    for (const deadline of this.scope.deadlines) deadline.unconfirmedQueries.delete(this);
  }
}
