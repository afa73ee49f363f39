// The program that `StoreProcess` runs, with the arguments MODE DIRECTORY.

import { spawn } from "node:child_process";
import { writeSync } from "node:fs";
import { Socket } from "node:net";
import { createInterface } from "node:readline";

import { LedgerError, toError } from "../errors.js";
import type { LmdbStore } from "./lmdb-store.js";
import { channelDescriptor, decodeMessage, encodeMessage, type StoreCall } from "./store-messages.js";

const [, programPath = "", mode, directory = ""] = process.argv;

async function openStore(): Promise<LmdbStore> {
  return new (await import("./lmdb-store.js")).LmdbStore(directory);
}

async function encodeReply(action: () => Promise<unknown>): Promise<string> {
  try {
    return encodeMessage({ value: await action() });
  } catch (error) {
    return encodeMessage({
      error: { code: error instanceof LedgerError ? error.code : undefined, message: toError(error).message },
    });
  }
}

async function checkStore(): Promise<string> {
  const store = await openStore();
  await store.close();
  return store.instanceId;
}

/** Returns once the thread has closed the channel or has ended. */
async function serveCalls(): Promise<void> {
  // A service manager signals each process, and the thread may still finish its payments.
  for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => undefined);
  const opening = openStore();
  await opening.catch(() => undefined);
  const channel = new Socket({ fd: channelDescriptor }).on("error", () => process.exit());
  for await (const line of createInterface(channel)) {
    const reply = await encodeReply(async () => {
      const { method, parameters } = decodeMessage(line) as StoreCall;
      const store = await opening;
      return (store[method] as (...parameters: unknown[]) => Promise<unknown>)(...parameters);
    });
    channel.write(reply);
  }
}

if (mode === "check") {
  writeSync(channelDescriptor, await encodeReply(checkStore));
} else if (mode === "launch") {
  // A thread that has ended cannot reap its child, so the server is a grandchild.
  spawn(process.execPath, [programPath, "serve", directory], {
    stdio: ["ignore", "ignore", "inherit", channelDescriptor],
    detached: true,
  }).unref();
} else {
  await serveCalls();
}
