import { spawn, spawnSync, type StdioOptions } from "node:child_process";
import type { Socket } from "node:net";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";

import { LedgerError } from "../errors.js";
import type { LmdbStore } from "./lmdb-store.js";
import {
  channelDescriptor,
  decodeMessage,
  encodeMessage,
  type StoreMethod,
  type StoreReply,
} from "./store-messages.js";

const stdio: StdioOptions = ["ignore", "ignore", "inherit", "pipe"];
/** The options with which Yarn's Plug'n'Play resolves packages. */
const resolverOptionPattern = /--(?:require|experimental-loader)[ =](?:"[^"]*\.pnp\.[^"]*"|\S*\.pnp\.\S*)/g;

/** Calls an `LmdbStore` in another process, which ends with this thread. An idle one does not keep the thread alive. */
export class StoreProcess {
  readonly instanceId: string;
  readonly reserveNonces = this.#bindMethod("reserveNonces");
  readonly findReservations = this.#bindMethod("findReservations");
  readonly getNextNonce = this.#bindMethod("getNextNonce");
  readonly readPage = this.#bindMethod("readPage");
  readonly #channel: Socket;
  /** In the order of the calls. */
  readonly #replyHandlers: ((reply: string) => void)[] = [];
  readonly #exitReply: string;

  constructor(directory: string) {
    const programPath = fileURLToPath(new URL("store-process-main.js", import.meta.url));
    const message = `the process of the store ${directory} has ended; open a new FileStore`;
    this.#exitReply = encodeMessage({ error: { code: "store_invalid", message } });
    // Another preload could keep a process alive, or bind a port that the application has.
    const env = { ...process.env, NODE_OPTIONS: process.env.NODE_OPTIONS?.match(resolverOptionPattern)?.join(" ") };
    const check = spawnSync(process.execPath, [programPath, "check", directory], { stdio, env, encoding: "utf8" });
    if (check.error !== undefined) throw check.error;
    const line = check.output[channelDescriptor];
    if (!line)
      throw new LedgerError(
        "store_invalid",
        `the process that checks ${directory} ended with ${check.signal ?? check.status}`,
      );
    this.instanceId = unwrapReply(line) as string;

    const launcher = spawn(process.execPath, [programPath, "launch", directory], { stdio, env });
    const channel = (this.#channel = launcher.stdio[channelDescriptor] as Socket);
    const lines = createInterface(channel).on("line", (reply) => {
      this.#replyHandlers.shift()?.(reply);
      if (this.#replyHandlers.length === 0) channel.unref();
    });
    for (const emitter of [launcher, channel, lines] as NodeJS.EventEmitter[])
      emitter.on("error", () => channel.destroy());
    channel.unref().on("close", () => {
      for (const handleReply of this.#replyHandlers.splice(0)) handleReply(this.#exitReply);
    });
  }

  async close(): Promise<void> {
    if (!this.#channel.destroyed) await this.#bindMethod("close")().finally(() => this.#channel.destroy());
  }

  #bindMethod<Method extends StoreMethod>(method: Method): LmdbStore[Method] {
    const callMethod = async (...parameters: unknown[]) => {
      if (this.#channel.destroyed) return unwrapReply(this.#exitReply);
      this.#channel.write(encodeMessage({ method, parameters }));
      this.#channel.ref();
      return unwrapReply(await new Promise((resolve) => this.#replyHandlers.push(resolve)));
    };
    return callMethod as LmdbStore[Method];
  }
}

function unwrapReply(line: string): unknown {
  const { value, error } = decodeMessage(line) as StoreReply;
  if (error === undefined) return value;
  throw error.code === undefined ? new Error(error.message) : new LedgerError(error.code, error.message);
}
