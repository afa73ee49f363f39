import { LedgerError } from "../errors.js";

/** The limit falls to this fraction of its maximum at most, so that it soon recovers from a silent producer. */
const reductionFactorMax = 64;

/**
 * Adapts the rows of a submission to the link, since `attemptTimeoutMs` covers its upload. Unlike the pages of
 * `PageLimit`, submissions overlap and may wait for finality, so each changes the limit that it started with, and a late
 * answer raises it too.
 */
export class SubmissionLimit {
  rowCount: number;

  constructor(
    private readonly rowCountMax: number,
    private readonly attemptTimeoutMs: number,
  ) {
    this.rowCount = rowCountMax;
  }

  async sendRows<Answer>(rowCount: number, send: () => Promise<Answer>): Promise<Answer> {
    const [startTimeMs, startLimit] = [performance.now(), this.rowCount];
    const isPrompt = () => performance.now() - startTimeMs < this.attemptTimeoutMs / 4;
    try {
      const answer = await send();
      const raisedLimit = Math.min(Math.ceil(rowCount * (isPrompt() ? 2 : 1.125)), this.rowCountMax);
      this.rowCount = Math.max(this.rowCount, raisedLimit);
      return answer;
    } catch (error) {
      if (error instanceof LedgerError && error.code === "unreachable" && !isPrompt()) {
        const loweredLimit = Math.ceil(Math.max(startLimit / 4, this.rowCountMax / reductionFactorMax));
        this.rowCount = Math.min(this.rowCount, loweredLimit);
      }
      throw error;
    }
  }
}
