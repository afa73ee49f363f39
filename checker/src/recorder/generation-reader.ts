// Records the evidence that the checks of generations need.
import type { Generation, Header } from "../format/api.js";
import { summarizeBlockData } from "../format/block-data.js";
import type { Random } from "../support/random.js";
import { waitUntil } from "../support/time.js";
import { BlockClient } from "./block-client.js";
import type { RecordingClient } from "./recording-client.js";

export class GenerationReader {
  /** The generations whose start is recorded, or precedes the recording. */
  private readonly knownNumbers: Set<string>;

  constructor(
    private readonly client: RecordingClient,
    private readonly random: Random,
    private readonly timeoutMs: number,
  ) {
    this.knownNumbers = new Set(client.registry.generations?.map(({ number }) => number));
  }

  /** Proves the registry, and records the lock and the start of each new generation. A start has no outcome. */
  async readNewGenerations(): Promise<void> {
    const { client } = this;
    await waitUntil(async () => (await client.fetchRegistry(this.drawHolder())).status === 200, this.timeoutMs);
    for (const generation of client.registry.generations ?? []) {
      if (!this.knownNumbers.has(generation.number)) await this.readStart(generation);
      this.knownNumbers.add(generation.number);
    }
  }

  private drawHolder() {
    return this.random.drawElement(this.client.holders);
  }

  private async readStart({ number, lock_height }: Generation): Promise<void> {
    let height = Number(lock_height);
    await waitUntil(async () => {
      for (; ; height++) {
        const { status, body } = await this.client.fetchHeader(this.drawHolder(), height);
        if (status !== 200) return false;
        const { transaction_count, outcome_count } = body as Header;
        if (transaction_count !== 1 || outcome_count !== 0) continue;
        const summary = await this.readBlock(height);
        if (!summary) return false;
        if (summary.started_generation === number) return true;
      }
    }, this.timeoutMs);
  }

  private async readBlock(height: number) {
    const holder = this.drawHolder();
    const blockClient = new BlockClient(this.client, holder);
    const { status, body } = await this.client.recordExchange(
      holder,
      { type: "generation_block", height },
      async () => {
        const data = await blockClient.fetchBlockData(height);
        return typeof data === "string" ? { status: 0, body: data } : { status: 200, body: summarizeBlockData(data) };
      },
    );
    blockClient.close();
    return status === 200 ? (body as ReturnType<typeof summarizeBlockData>) : undefined;
  }
}
