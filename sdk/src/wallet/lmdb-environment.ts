import { constants } from "node:os";

import { openAsClass, type RootDatabase, type RootDatabaseOptionsWithPath } from "lmdb";

type DatabaseConstructor = new (name: null, options: object) => RootDatabase<string, string>;

const openTimeoutMs = 30_000;
const retryDelayMaxMs = 200;

/**
 * The last process to close an environment destroys its mutexes. One that opens it meanwhile does not initialize them, so
 * its first transaction fails with `EINVAL`, as do those of all later processes until it closes the environment. `open`
 * returns no object to close in that case, so this constructs the database separately, and retries.
 */
export function openEnvironment(options: RootDatabaseOptionsWithPath): RootDatabase<string, string> {
  const deadlineMs = performance.now() + openTimeoutMs;
  for (let delayMaxMs = 5; ; delayMaxMs = Math.min(2 * delayMaxMs, retryDelayMaxMs)) {
    const Database = openAsClass({ ...options }) as unknown as DatabaseConstructor;
    try {
      // Only a root database closes its environment.
      return new Database(null, { ...options, isRoot: true });
    } catch (error) {
      void (Database.prototype as RootDatabase).close.call({ isRoot: true });
      if ((error as { code?: unknown }).code !== constants.errno.EINVAL || performance.now() > deadlineMs) throw error;
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, Math.random() * delayMaxMs);
    }
  }
}
