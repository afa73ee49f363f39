import { hasErrorCode, LostBlockError, toError, VerificationError } from "../errors.js";
import type { Deadline } from "./deadline.js";
import type { ProducerPool } from "./producer-pool.js";
import type { Producer } from "./producer.js";
import { FailureLog, isPermanent, waitBeforeRetry } from "./retry.js";

/** The calls that wait for a query. */
export interface QueryScope {
  /** The query is repeated until all of them have expired. There is at least one. */
  deadlines: readonly Deadline[];
  /** Producers that have failed to confirm an answer in this call. They are asked again, but not awaited. */
  unavailableProducers?: Set<Producer>;
}

/** Includes the verification of the response. */
export type Query<Value> = (producer: Producer) => Promise<Value>;

export interface QueryOptions<Value> {
  /** With 2, the query ends with one answer only if every other producer is unavailable. */
  answerCount: 1 | 2;
  /** With it, one answer never suffices. */
  requiresSecondAnswer?: boolean;
  /** Its answer is known, and counts as one. */
  firstProducer?: Producer;
  /** Without it, the next producer is asked only after a failure. */
  hedgeDelayMs?: number;
  /** With it, two answers suffice only if they are equal. */
  isEqual?: (left: Value, right: Value) => boolean;
}

const transientRefusalCodes = ["quota_exceeded", "not_ready", "overloaded"];

/** Sends one query to as many producers as it takes, and repeats it at each that fails. */
export class QueryRun<Value> {
  readonly #answers: Value[] = [];
  /** In order of preference. */
  readonly #unaskedProducers: Producer[];
  readonly #unansweredProducers: Set<Producer>;
  readonly #startTimesMs = new Map<Producer, number>();
  readonly #failures: FailureLog;
  #activeCount = 0;
  #settlement: { resolve(answers: Value[]): void; reject(error: Error): void } | undefined;

  constructor(
    private readonly pool: ProducerPool,
    private readonly scope: QueryScope,
    private readonly query: Query<Value>,
    private readonly options: QueryOptions<Value>,
  ) {
    this.#unaskedProducers = pool.listProducers().filter((producer) => producer !== options.firstProducer);
    this.#unansweredProducers = new Set(this.#unaskedProducers);
    this.#failures = pool.createFailureLog();
  }

  /** Returns the answers that end the query; with `isEqual`, two equal ones, or all if none are. */
  collectAnswers(): Promise<Value[]> {
    return new Promise((resolve, reject) => {
      this.#settlement = { resolve, reject };
      for (let count = this.#getAnswerCount(); count < this.options.answerCount; count++) this.#askNextProducer();
      this.#checkCompletion();
    });
  }

  #getAnswerCount(): number {
    return this.#answers.length + (this.options.firstProducer === undefined ? 0 : 1);
  }

  #isExpired(): boolean {
    return this.scope.deadlines.every((deadline) => deadline.isExpired());
  }

  #askNextProducer(): void {
    if (this.#settlement === undefined || (this.#startTimesMs.size >= this.options.answerCount && this.#isExpired()))
      return;
    const producer = this.#unaskedProducers.shift();
    if (producer !== undefined) void this.#askProducer(producer);
  }

  async #askProducer(producer: Producer): Promise<void> {
    this.#startTimesMs.set(producer, performance.now());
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
        if (this.options.isEqual !== undefined && this.#answers.length > 1) this.#askNextProducer();
        break;
      }
      replaceProducer();
      if (this.#settlement !== undefined) await waitBeforeRetry(error, isPermanent(error) ? Infinity : failureCount);
      if (this.#settlement === undefined || this.#isExpired()) break;
    }
    if (--this.#activeCount === 0) this.#settlement?.reject(this.#createTimeoutError());
  }

  async #runAttempt(producer: Producer): Promise<Error | undefined> {
    try {
      this.pool.checkOpen();
      this.#answers.push(await this.query(producer));
      this.#unansweredProducers.delete(producer);
      this.#failures.errors.delete(producer);
      this.scope.unavailableProducers?.delete(producer);
      return undefined;
    } catch (thrown) {
      const error = toError(thrown);
      if (error instanceof LostBlockError || hasErrorCode(error, "client_closed")) this.#settle(error);
      this.#failures.errors.set(producer, error);
      if (this.#settlement !== undefined) for (const deadline of this.scope.deadlines) deadline.lastError = error;
      return error;
    }
  }

  #checkCompletion(): void {
    if (this.#settlement === undefined) return;
    const answers = this.#findSufficientAnswers();
    if (answers !== undefined) {
      this.#settle(answers);
    } else if (this.#getAnswerCount() === 0) {
      const refusal = this.#failures.findConfirmedRefusal();
      if (refusal !== undefined) this.#settle(refusal);
    } else if (this.#areOthersUnavailable()) {
      for (const producer of this.#unansweredProducers) this.scope.unavailableProducers?.add(producer);
      // A conflicting certificate is overruled only by two producers.
      const conflict = [...this.#failures.errors.values()].find(
        (error) => error instanceof VerificationError && error.code === "chain_mismatch",
      );
      if (conflict !== undefined || this.options.requiresSecondAnswer !== true)
        this.#settle(conflict ?? [...this.#answers]);
    }
  }

  #findSufficientAnswers(): Value[] | undefined {
    const { answerCount, isEqual } = this.options;
    if (this.#getAnswerCount() < answerCount) return undefined;
    if (isEqual === undefined) return [...this.#answers];
    const latest = this.#answers.at(-1) as Value;
    const equalAnswers = this.#answers.filter((answer) => isEqual(answer, latest));
    return equalAnswers.length >= answerCount ? equalAnswers : undefined;
  }

  #areOthersUnavailable(): boolean {
    // One such refusal can be a lie. Of two, one is true, and its producer answers later.
    const errors = [...this.#failures.errors.values()];
    if (errors.filter((error) => hasErrorCode(error, ...transientRefusalCodes)).length > 1) return false;
    return [...this.#unansweredProducers].every((producer) => this.#isUnavailable(producer));
  }

  /** A slow honest producer cannot be told from a silent one, so each has `attemptTimeoutMs` to answer. */
  #isUnavailable(producer: Producer): boolean {
    if (this.scope.unavailableProducers?.has(producer) === true) return true;
    const error = this.#failures.errors.get(producer);
    if (error === undefined) return false;
    const isStopped = (error.cause as NodeJS.ErrnoException | undefined)?.code === "ECONNREFUSED";
    const elapsedMs = performance.now() - (this.#startTimesMs.get(producer) as number);
    // A timer can fire a millisecond early on this clock.
    return (
      isStopped ||
      isPermanent(error) ||
      error instanceof VerificationError ||
      elapsedMs + 1 >= this.pool.attemptTimeoutMs
    );
  }

  #createTimeoutError(): Error {
    return this.#failures.findHistoryError() ?? (this.scope.deadlines[0] as Deadline).createTimeoutError();
  }

  #settle(result: Value[] | Error): void {
    if (result instanceof Error) this.#settlement?.reject(result);
    else this.#settlement?.resolve(result);
    this.#settlement = undefined;
  }
}
