import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import fs, { copyFileSync, readFileSync, renameSync, rmSync, statSync, writeFileSync } from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Worker } from "node:worker_threads";

import { open } from "lmdb";

import { FileStore } from "../src/index.js";
import { createTemporaryDirectory, runProgram } from "./support/cluster.js";
import { WorkerGroup } from "./support/workers.js";

function createStoreDirectory(context: TestContext) {
  const parent = createTemporaryDirectory();
  context.after(() => {
    rmSync(parent, { recursive: true });
  });
  return join(parent, "nested/payments.db");
}

test("a key keeps its first operation and nonce, also after reopening", async (context) => {
  const directory = createStoreDirectory(context);
  const store = new FileStore(directory);
  const requests = ["a", "b", "a"].map((idempotencyKey, index) => ({ idempotencyKey, operation: `0${index}` }));
  const [first, second] = [
    { operation: "00", nonce: 7n },
    { operation: "01", nonce: 8n },
  ];
  assert.deepEqual(await store.reserveNonces("wallet", requests, 7n), [first, second, first]);
  await store.close();

  const reopened = new FileStore(directory);
  assert.deepEqual(await reopened.findReservations("wallet", ["b", "c"]), [second, undefined]);
  assert.deepEqual(await reopened.findReservations("other wallet", ["b"]), [undefined]);
  const [third] = await reopened.reserveNonces("wallet", [{ idempotencyKey: "c", operation: "02" }], 0n);
  assert.equal(third?.nonce, 9n);
  assert.equal(statSync(directory).mode & 0o777, 0o700);
});

test("two workers that report one consumed nonce get the same replacement", async (context) => {
  const store = new FileStore(createStoreDirectory(context));
  const request = { idempotencyKey: "a", operation: "00" };
  await store.reserveNonces("wallet", [request], 0n);
  for (const nonceMin of [5n, 50n]) {
    const reservations = await store.reserveNonces("wallet", [{ ...request, consumedNonce: 0n }], nonceMin);
    assert.deepEqual(reservations, [{ operation: "00", nonce: 5n }]);
  }
});

test("keys that differ only in unpaired surrogates or control characters are distinct", async (context) => {
  const store = new FileStore(createStoreDirectory(context));
  const keys = ["\ud800", "\ud801", "\ufffd", "a", "a\0", "\0".repeat(255)];
  const reservations = await store.reserveNonces(
    "f".repeat(75),
    keys.map((idempotencyKey) => ({ idempotencyKey, operation: "00" })),
    0n,
  );
  assert.deepEqual(
    reservations.map(({ nonce }) => nonce),
    [0n, 1n, 2n, 3n, 4n, 5n],
  );
});

test("a transaction that fails reserves nothing", async (context) => {
  const store = new FileStore(createStoreDirectory(context));
  const requests = ["a", "b".repeat(5000)].map((idempotencyKey) => ({ idempotencyKey, operation: "00" }));
  await assert.rejects(store.reserveNonces("wallet", requests, 0n));
  assert.deepEqual(await store.findReservations("wallet", ["a"]), [undefined]);
});

for (const [description, oldText, newText] of [
  ["key", '"invoice-1042"', '"invoice-1043"'],
  ["nonce", "7 abcd", "6 abcd"],
  ["digest's key", "format_version", "format_versioo"],
] as const) {
  test(`a store with a flipped bit in a ${description} is refused`, async (context) => {
    const directory = createStoreDirectory(context);
    const store = new FileStore(directory);
    await store.reserveNonces("wallet", [{ idempotencyKey: "invoice-1042", operation: "abcd" }], 7n);
    await store.close();
    const path = join(directory, "data.mdb");
    writeFileSync(path, readFileSync(path, "latin1").replaceAll(oldText, newText), "latin1");
    assert.throws(() => new FileStore(directory), { code: "store_invalid", message: /is damaged/ });
  });
}

test("a store that has lost a record is refused, also if version 0.2.0 created it", async (context) => {
  const path = createStoreDirectory(context);
  const database = open<string, string>({ path, noSubdir: false, encoding: "string", overlappingSync: false });
  database.putSync("format_version", "1");
  database.putSync('wallet/"old"', "0 00");
  const keys = ["\ud800", "\u007f\uffff😀", "a\0", "é".repeat(255)];
  const requests = keys.map((idempotencyKey) => ({ idempotencyKey, operation: "00" }));
  await new FileStore(path).reserveNonces("wallet", requests, 1n);
  assert.deepEqual(await new FileStore(path).findReservations("wallet", ["old"]), [{ operation: "00", nonce: 0n }]);
  database.removeSync('wallet/"old"');
  assert.throws(() => new FileStore(path), { code: "store_invalid", message: /is damaged/ });
});

test("a store refuses every call once its data file is replaced, but not its whole directory", async (context) => {
  const requests = [{ idempotencyKey: "a", operation: "00" }];
  const [directory, otherDirectory] = [createStoreDirectory(context), createStoreDirectory(context)];
  const [store, otherStore] = [new FileStore(directory), new FileStore(otherDirectory)];
  await store.reserveNonces("wallet", requests, 0n);
  copyFileSync(join(directory, "data.mdb"), join(directory, "backup"));
  renameSync(join(directory, "backup"), join(directory, "data.mdb"));
  const error = { code: "store_invalid", message: /was replaced/ };
  await assert.rejects(store.reserveNonces("wallet", requests, 0n), error);
  await assert.rejects(store.findReservations("wallet", ["a"]), error);
  await assert.rejects(store.getNextNonce("wallet"), error);
  await assert.rejects(store.listReservations("wallet")[Symbol.asyncIterator]().next(), error);

  renameSync(otherDirectory, `${otherDirectory}.old`);
  renameSync(directory, otherDirectory);
  assert.deepEqual(await otherStore.reserveNonces("wallet", requests, 5n), [{ operation: "00", nonce: 5n }]);
});

test("processes that are killed while they write agree on one nonce for each key", async (context) => {
  const keyCount = 1000;
  const workers = new WorkerGroup("store-worker.js", [createStoreDirectory(context), String(keyCount)]);
  await workers.runKilledWorkers(4, [1, 7, 23, 60]);
  const nonces = [...workers.nonces.values()].map(Number).sort((left, right) => left - right);
  assert.deepEqual(nonces, [...Array(keyCount).keys()]);
});

/** Returns the arguments of a Node process that runs `script` with `store` open on `directory`. */
function createScriptArguments(directory: string, script: string): string[] {
  const prologue = `import { open } from "lmdb";

import { FileStore } from "${new URL("../src/index.js", import.meta.url).href}";
    const store = new FileStore(process.argv[1]);`;
  return ["--input-type=module", "--eval", prologue + script, directory];
}

test("a process that exits during a reservation terminates, and releases the store", async (context) => {
  const directory = createStoreDirectory(context);
  // The wait lets a writer thread, if there is one, take the write lock.
  const script = `store.reserveNonces("wallet", [{ idempotencyKey: "a", operation: "00" }], 0n);
    setImmediate(() => { Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 200); process.exit(0); });`;
  await runProgram(process.execPath, createScriptArguments(directory, script), {
    timeout: 60_000,
    killSignal: "SIGKILL",
  });
  const reservations = await new FileStore(directory).reserveNonces(
    "wallet",
    [{ idempotencyKey: "a", operation: "00" }],
    0n,
  );
  assert.deepEqual(reservations, [{ operation: "00", nonce: 0n }]);
});

test("a thread that is terminated during a reservation releases the store", async (context) => {
  const directory = createStoreDirectory(context);
  // A store in this thread would read `operation` inside its transaction.
  const threadScript = `const { parentPort, workerData } = await import("node:worker_threads");
    const { FileStore } = await import("${new URL("../src/index.js", import.meta.url).href}");
    const request = { idempotencyKey: "a", get operation() { parentPort.postMessage("locked"); for (;;); } };
    await new FileStore(workerData).reserveNonces("wallet", [request], 0n);`;
  const script = `const { Worker } = require("node:worker_threads");
    const thread = new Worker(new URL(process.argv[1]), { workerData: process.argv[2] });
    thread.once("message", () => { thread.terminate(); console.log("terminated"); });
    process.stdin.resume();`;
  const threadUrl = `data:text/javascript,${encodeURIComponent(threadScript)}`;
  const owner = spawn(process.execPath, ["--eval", script, threadUrl, directory], {
    stdio: "pipe",
  });
  owner.stderr.pipe(process.stderr);
  context.after(() => owner.kill("SIGKILL"));
  await once(owner.stdout, "data");
  const options = { timeout: 10_000, killSignal: "SIGKILL" } as const;
  const result = await runProgram(process.execPath, createScriptArguments(directory, ""), options).then(
    () => "opened",
    (error: unknown) => ((error as { killed?: boolean }).killed ? "timed out" : assert.fail(error as Error)),
  );
  // The store's process shares stderr, so it has ended at "close", and creates no file during the directory's removal.
  owner.kill("SIGKILL");
  await once(owner, "close");
  assert.equal(result, "opened");
});

test("threads that are terminated while they open and commit lose no reservation, and leave no process", async (context) => {
  const threadScript = `const { parentPort, workerData } = await import("node:worker_threads");
    const { FileStore } = await import("${new URL("../src/index.js", import.meta.url).href}");
    parentPort.postMessage(0n);
    const store = new FileStore(workerData);
    for (;;) {
      const requests = Array.from({ length: 500 }, () => ({ idempotencyKey: String(Math.random()), operation: "00" }));
      parentPort.postMessage((await store.reserveNonces("wallet", requests, 0n)).at(-1).nonce + 1n);
    }`;
  const script = `const { Worker } = await import("node:worker_threads");
    const threadUrl = new URL(${JSON.stringify(`data:text/javascript,${encodeURIComponent(threadScript)}`)});
    for (let index = 0; index < 8; index++) {
      const thread = new Worker(threadUrl, { workerData: process.argv[1], execArgv: [] });
      let nextNonce = 0n;
      await new Promise((resolve) => thread.on("message", (nonce) => (nextNonce = nonce) >= index % 4 && resolve()));
      await new Promise((resolve) => setTimeout(resolve, 3 * index));
      await thread.terminate();
      console.log((await store.getNextNonce("wallet")) >= nextNonce);
      await store.reserveNonces("other", [], 0n);
    }`;
  // A remaining store process would keep the standard error open.
  const { stdout, stderr } = await runProgram(
    process.execPath,
    createScriptArguments(createStoreDirectory(context), script),
    {
      timeout: 120_000,
      killSignal: "SIGKILL",
    },
  );
  assert.deepEqual([stdout, stderr], ["true\n".repeat(8), ""]);
});

test("a thread reads, writes and refuses what the main thread does, and ends without closing its store", async (context) => {
  const [directory, damagedDirectory] = [createStoreDirectory(context), createStoreDirectory(context)];
  const damaged = open<string, string>({ path: damagedDirectory, noSubdir: false, encoding: "string" });
  damaged.putSync("format_version", "9");
  await damaged.close();
  const keys = ["\ud800", "\u2028\n", "absent"];
  const threadScript = `const { parentPort, workerData: [directory, damagedDirectory, keys] } = await import("node:worker_threads");
    const { FileStore } = await import("${new URL("../src/index.js", import.meta.url).href}");
    const store = new FileStore(directory);
    await store.reserveNonces("wallet", keys.slice(0, 2).map((idempotencyKey) => ({ idempotencyKey, operation: "00" })), 7n);
    const results = [await store.findReservations("wallet", keys), await store.getNextNonce("wallet")];
    for await (const page of store.listReservations("wallet")) results.push(page.length);
    await new FileStore(directory).close();
    try { new FileStore(damagedDirectory); } catch (error) { results.push(error.code); }
    parentPort.postMessage(results);`;
  const thread = new Worker(new URL(`data:text/javascript,${encodeURIComponent(threadScript)}`), {
    workerData: [directory, damagedDirectory, keys],
  });
  const [message, exitCode] = await Promise.all([once(thread, "message"), once(thread, "exit")]);
  const reservations = [{ operation: "00", nonce: 7n }, { operation: "00", nonce: 8n }, undefined];
  assert.deepEqual([message, exitCode], [[[reservations, 9n, 2, "store_invalid"]], [0]]);
  assert.deepEqual(await new FileStore(directory).findReservations("wallet", keys), reservations);
});

test("a commit that cannot be written rejects only its own promise, and later ones succeed", async (context) => {
  const script = `const reserve = (operation) => store.reserveNonces("wallet", [{ idempotencyKey: "a", operation }], 0n);
    await reserve("00".repeat(1 << 20)).catch(() => console.log("rejected"));
    await new Promise((resolve) => setTimeout(resolve, 100));
    console.log((await reserve("01"))[0].operation);`;
  const command = [process.execPath, ...createScriptArguments(createStoreDirectory(context), script)];
  assert.equal(
    (await runProgram("sh", ["-c", 'ulimit -f 512 && exec "$@"', "sh", ...command])).stdout,
    "rejected\n01\n",
  );
});

test("more readers than LMDB's default of 126 share a store", async (context) => {
  const directory = createStoreDirectory(context);
  const stores = Array.from({ length: 200 }, () => new FileStore(directory));
  assert.deepEqual(await Promise.all(stores.map((store) => store.getNextNonce("wallet"))), Array(200).fill(0n));
});

/** Starts a process that opens and closes the store in a loop, and is stopped at arbitrary points. */
async function startPreemptedOpener(context: TestContext) {
  const directory = createTemporaryDirectory();
  const script = `await store.close();
    console.log("ready");
    for (;;) await new FileStore(process.argv[1]).close();`;
  const opener = spawn(process.execPath, createScriptArguments(directory, script), {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const exit = once(opener, "exit");
  context.after(async () => {
    opener.kill("SIGKILL");
    await exit;
    rmSync(directory, { recursive: true });
  });
  await once(opener.stdout, "data");
  // This process can wait for a lock of the stopped opener, so it cannot send the signals itself.
  const signalLoop = 'while kill -STOP "$0"; do sleep 0.004; kill -CONT "$0"; sleep 0.001; done';
  const preemption = spawn("sh", ["-c", signalLoop, String(opener.pid)], { stdio: "ignore" });
  context.after(() => preemption.kill("SIGKILL"));
  return { directory, opener };
}

test("a process that is preempted while it opens a store discards no commit of another", async (context) => {
  const { directory, opener } = await startPreemptedOpener(context);
  const store = new FileStore(directory);
  const nonces: (bigint | undefined)[] = [];
  for (const deadlineMs = Date.now() + 15_000; Date.now() < deadlineMs;) {
    const requests = [{ idempotencyKey: `key-${nonces.length % 8}`, operation: "00", consumedNonce: nonces.at(-8) }];
    const [reservation] = await store.reserveNonces("wallet", requests, 0n);
    assert.equal(reservation?.nonce, BigInt(nonces.length));
    nonces.push(reservation.nonce);
    await sleep(1);
  }
  assert.equal(opener.exitCode ?? opener.signalCode, null);
});

test("a store opens while its last other process closes it", async (context) => {
  const { directory, opener } = await startPreemptedOpener(context);
  for (let nonce = 0n, deadlineMs = Date.now() + 10_000; Date.now() < deadlineMs; nonce++) {
    const store = new FileStore(directory);
    const requests = [{ idempotencyKey: "a", operation: "00", consumedNonce: nonce - 1n }];
    assert.deepEqual(await store.reserveNonces("wallet", requests, 0n), [{ operation: "00", nonce }]);
    await store.close();
    await sleep(5);
  }
  assert.equal(opener.exitCode ?? opener.signalCode, null);
});

test("a store whose header a power loss has zeroed is store_invalid", async (context) => {
  const directory = createStoreDirectory(context);
  await new FileStore(directory).close();
  const dataPath = join(directory, "data.mdb");
  writeFileSync(dataPath, Buffer.alloc(statSync(dataPath).size));
  assert.throws(() => new FileStore(directory), { code: "store_invalid" });
});

test("a new store syncs its data file before its first commit", async (context) => {
  const directory = createStoreDirectory(context);
  const syncedInodes: number[] = [];
  const { mock } = context.mock.method(fs, "fsyncSync", (descriptor: number) =>
    syncedInodes.push(fs.fstatSync(descriptor).ino),
  );
  syncBuiltinESMExports();
  context.after(() => {
    mock.restore();
    syncBuiltinESMExports();
  });
  await new FileStore(directory).close();
  assert.ok(syncedInodes.includes(statSync(join(directory, "data.mdb")).ino));
});
