// The messages between a worker thread and its store process, one to a line.

import { deserialize, serialize } from "node:v8";

import type { LmdbStore } from "./lmdb-store.js";

/** The file descriptor of the channel in the store process. */
export const channelDescriptor = 3;

export type StoreMethod = Exclude<keyof LmdbStore, "instanceId">;

export interface StoreCall {
  method: StoreMethod;
  parameters: unknown[];
}

export interface StoreReply {
  value?: unknown;
  /** `code` is that of a `LedgerError`. */
  error?: { code?: string; message: string };
}

export function encodeMessage(message: StoreCall | StoreReply): string {
  return `${serialize(message).toString("base64")}\n`;
}

export function decodeMessage(line: string): unknown {
  return deserialize(Buffer.from(line, "base64"));
}
