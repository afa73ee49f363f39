import type { Deadline } from "./deadline.js";

interface QueuedItem<Input, Output> {
  input: Input;
  deadline: Deadline | undefined;
  resolve: (output: Output) => void;
  reject: (error: unknown) => void;
}

export interface BatcherLimits {
  readonly batchSizeMax: number;
  activeBatchCountMax: number;
  /** A partial batch waits this long for each active batch, so that batches grow before the slots run out. */
  delayPerActiveBatchMs: number;
  /** How many batches may start in one turn of the event loop. The default is 1. */
  batchCountPerTurnMax?: number;
}

/** Groups concurrent calls into batches, in order. */
export class Batcher<Input, Output> {
  readonly #queue: QueuedItem<Input, Output>[] = [];
  #activeBatchCount = 0;
  #isScheduled = false;

  constructor(
    private readonly limits: BatcherLimits,
    private readonly processBatch: (inputs: Input[]) => Promise<Output[]>,
  ) {}

  /** Rejects without processing `input` if `deadline` expires before its batch starts. */
  processItem(input: Input, deadline?: Deadline): Promise<Output> {
    return new Promise((resolve, reject) => {
      this.#queue.push({ input, deadline, resolve, reject });
      this.#scheduleBatch();
    });
  }

  #scheduleBatch(): void {
    const { batchSizeMax, activeBatchCountMax, delayPerActiveBatchMs, batchCountPerTurnMax = 1 } = this.limits;
    if (this.#isScheduled || this.#queue.length === 0 || this.#activeBatchCount >= activeBatchCountMax) return;
    this.#isScheduled = true;
    const delayMs = this.#queue.length >= batchSizeMax ? 0 : this.#activeBatchCount * delayPerActiveBatchMs;
    const startBatches = () => {
      const count = Math.min(batchCountPerTurnMax, activeBatchCountMax - this.#activeBatchCount, this.#queue.length);
      for (let index = 0; index < count; index++) void this.#runBatch();
      this.#isScheduled = false;
      this.#scheduleBatch();
    };
    if (delayMs === 0) setImmediate(startBatches);
    else setTimeout(startBatches, delayMs);
  }

  #takeUnexpiredItems(): QueuedItem<Input, Output>[] {
    const { batchSizeMax } = this.limits;
    const items: QueuedItem<Input, Output>[] = [];
    while (items.length < batchSizeMax && this.#queue.length > 0) {
      for (const item of this.#queue.splice(0, batchSizeMax - items.length)) {
        if (item.deadline?.isExpired()) item.reject(item.deadline.createTimeoutError());
        else items.push(item);
      }
    }
    return items;
  }

  async #runBatch(): Promise<void> {
    const items = this.#takeUnexpiredItems();
    this.#activeBatchCount++;
    try {
      const outputs = items.length === 0 ? [] : await this.processBatch(items.map(({ input }) => input));
      for (const [index, { resolve }] of items.entries()) resolve(outputs[index] as Output);
    } catch (error) {
      for (const { reject } of items) reject(error);
    }
    this.#activeBatchCount--;
    this.#scheduleBatch();
  }
}
