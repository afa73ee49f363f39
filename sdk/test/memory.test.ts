import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as yieldTurn } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

import { Session } from "../src/session/session.js";
import { ProducerPool } from "../src/transport/producer-pool.js";
import { ChainVerifier } from "../src/verification/chain-verifier.js";
import { startMockProducer } from "./support/mock-producer.js";
import { addRegistry, vectorGenesis } from "./support/vectors.js";

test("a client does not retain its finished reads", async (context) => {
  setFlagsFromString("--expose-gc");
  const collectGarbage = runInNewContext("gc") as () => void;
  const url = await startMockProducer(
    context,
    addRegistry(() => assert.fail()),
  );
  const session = new Session(
    new ChainVerifier(vectorGenesis),
    new ProducerPool([url], { attemptTimeoutMs: 30_000 }),
    300_000,
  );
  const readRegistry = async () => {
    const scope = session.createScope();
    await session.tracker.fetchRegistry(scope);
    return new WeakRef(scope.deadlines[0]);
  };
  const deadlines = [];
  for (let count = 0; count < 40; count++) deadlines.push(await readRegistry());
  await yieldTurn();
  collectGarbage();
  assert.equal(deadlines.slice(10, 30).filter((deadline) => deadline.deref() !== undefined).length, 0);
  session.pool.close();
});
