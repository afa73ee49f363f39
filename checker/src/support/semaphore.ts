/** Runs a limited number of tasks at once. The others wait in order. */
export class Semaphore {
  private readonly waiters: (() => void)[] = [];

  constructor(private permitCount: number) {}

  async runTask<T>(task: () => Promise<T>): Promise<T> {
    if (this.permitCount > 0) this.permitCount--;
    else await new Promise<void>((resolve) => this.waiters.push(resolve));
    try {
      return await task();
    } finally {
      const resume = this.waiters.shift();
      if (resume) resume();
      else this.permitCount++;
    }
  }
}
