// A pairing takes milliseconds, so worker threads keep it off the event loop. More start only when claims queue up.

import { availableParallelism } from "node:os";
import { Worker } from "node:worker_threads";

import type { SignatureClaim } from "./bls.js";

const threadCountMax = Math.min(4, availableParallelism());
/** Another thread starts when each has this many claims. It must decompress the keys again. */
const claimCountPerThread = 8;

class VerifierThread {
  readonly pendingClaims: { resolve: (isValid: boolean) => void; reject: (error: Error) => void }[] = [];
  // Options of the main script, such as --input-type, do not apply to this one.
  readonly #worker = new Worker(new URL("./bls-worker.js", import.meta.url), { execArgv: [] });

  constructor() {
    threads.add(this);
    this.#worker.on("message", (isValid: boolean) => {
      this.pendingClaims.shift()?.resolve(isValid);
      if (this.pendingClaims.length === 0) this.#worker.unref();
    });
    this.#worker.on("error", (error) => {
      threads.delete(this);
      for (const { reject } of this.pendingClaims.splice(0)) reject(error);
    });
  }

  verifyClaim(claim: SignatureClaim): Promise<boolean> {
    return new Promise((resolve, reject) => {
      this.#worker.ref();
      this.#worker.postMessage(claim);
      this.pendingClaims.push({ resolve, reject });
    });
  }
}

const threads = new Set<VerifierThread>();

export function verifyAggregateSignature(claim: SignatureClaim): Promise<boolean> {
  let [thread] = [...threads].sort((left, right) => left.pendingClaims.length - right.pendingClaims.length);
  if (thread === undefined || (thread.pendingClaims.length >= claimCountPerThread && threads.size < threadCountMax)) {
    thread = new VerifierThread();
  }
  return thread.verifyClaim(claim);
}
