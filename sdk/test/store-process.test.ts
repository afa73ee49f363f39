import assert from "node:assert/strict";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { createTemporaryDirectory, runProgram } from "./support/cluster.js";

test("the processes of a worker thread's FileStore run no preload of NODE_OPTIONS but Yarn's resolver", async (context) => {
  const directory = createTemporaryDirectory();
  context.after(() => {
    rmSync(directory, { recursive: true });
  });
  const preloadPaths = ["agent.cjs", ".pnp.cjs"].map((name) => join(directory, name));
  for (const path of preloadPaths)
    writeFileSync(
      path,
      `if (require("worker_threads").isMainThread) require("fs").appendFileSync(__filename + ".log", "x");`,
    );
  const programPath = join(directory, "program.mjs");
  writeFileSync(
    programPath,
    `import { isMainThread, Worker } from "node:worker_threads";
    if (isMainThread) new Worker(new URL(import.meta.url));
    else {
      const { FileStore } = await import(${JSON.stringify(new URL("../src/index.js", import.meta.url))});
      const store = new FileStore(${JSON.stringify(join(directory, "store"))});
      console.log(String(await store.getNextNonce("wallet")));
      await store.close();
    }`,
  );
  const env = { ...process.env, NODE_OPTIONS: preloadPaths.map((path) => `--require "${path}"`).join(" ") };
  assert.equal((await runProgram(process.execPath, [programPath], { env })).stdout, "0\n");
  // The store has three processes: the check, the launcher and the server.
  const processCounts = preloadPaths.map((path) => readFileSync(`${path}.log`).length);
  assert.deepEqual(processCounts, [1, 4]);
});
