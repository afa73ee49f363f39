import { LedgerError } from "../errors.js";

/** Adapts the rows of a request to the link, since `attemptTimeoutMs` covers the whole download of a response. */
export class PageLimit {
  rowCount: number;

  constructor(
    private readonly rowCountMax: number,
    private readonly attemptTimeoutMs: number,
  ) {
    this.rowCount = rowCountMax;
  }

  /** Halves the limit after a connection fails late, and doubles it after a prompt answer. */
  async fetchPage<Page>(query: (rowCount: number) => Promise<Page>): Promise<Page> {
    const startTimeMs = performance.now();
    const isPrompt = () => performance.now() - startTimeMs < this.attemptTimeoutMs / 4;
    try {
      const page = await query(this.rowCount);
      if (isPrompt()) this.rowCount = Math.min(2 * this.rowCount, this.rowCountMax);
      return page;
    } catch (error) {
      if (error instanceof LedgerError && error.code === "unreachable" && !isPrompt()) {
        this.rowCount = Math.ceil(this.rowCount / 2);
      }
      throw error;
    }
  }
}
