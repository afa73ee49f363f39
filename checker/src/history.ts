// A history is a set of JSON Lines files. Times are Unix milliseconds.
import { appendFileSync, createReadStream, openSync } from "node:fs";
import { createInterface } from "node:readline";
import type { Hex, StatementRange, Transaction } from "./format/api.js";
import { createPackingEncoder, createUnpacker } from "./header-table.js";
import type { HttpResponse } from "./support/http.js";
import { logProgress } from "./support/time.js";

/** The only account that the scoped token of a probe covers. */
export const SCOPED_ACCOUNT_ID = 1;

/** It has `key` or `id`. With `transaction_hash`, it also named that transaction's operation. */
export interface PaymentQuery {
  account_id: number;
  key?: string;
  id?: Hex;
  transaction_hash?: Hex;
}

export type Request =
  | { type: "submit"; transaction_hash: Hex; wait: "pending" | "final" }
  | { type: "batch"; transaction_hashes: Hex[]; wait: "pending" | "final" }
  // With `transaction_hash`, the look-up also named that transaction's expiry height and operation.
  | { type: "lookup"; sender: number; nonce?: string; transaction_hash?: Hex }
  | { type: "statuses"; transaction_hashes: Hex[] }
  | ({ type: "payment"; proof: boolean } & PaymentQuery)
  | { type: "payments"; proof: boolean; rows: PaymentQuery[] }
  | { type: "statement"; account_id: number; range: StatementRange; cursor?: string; earlier_entry_count: number }
  // With `is_new`, the request had the height of `cursor` as `from_height`.
  | { type: "stream"; cursor: string; is_new?: boolean; account_id?: number; receipts?: boolean }
  | { type: "handovers"; first_epoch: number }
  // The body has only the membership changes among the block's outcomes.
  | { type: "block_changes"; height: number }
  | { type: "probe"; credential: string; path: string; is_permitted: boolean }
  | { type: "account"; account_id: number }
  // With `allow_stale=true`.
  | { type: "stale_account"; account_id: number }
  | { type: "registry" }
  | { type: "status" }
  | { type: "header"; height: number }
  | { type: "block_data"; height: number }
  // A block that may start a generation.
  | { type: "generation_block"; height: number };

/** A request and its response, error or timeout. */
export interface Exchange extends HttpResponse {
  kind: "exchange";
  node: string;
  request: Request;
  start_ms: number;
  end_ms: number;
  /** Set on the requests of the final sweep, which are retried until they succeed or the recorder's timeout passes. */
  is_sweep?: boolean;
}

/** Returns whether the sweep needs no retry. A placeholder account has the status 404. */
export function isConclusive({ type }: Pick<Request, "type">, status: number): boolean {
  return status === 200 || status === 410 || (status === 404 && ["account", "payment", "payments"].includes(type));
}

/** Written before the transaction is first sent. */
export interface Signing {
  kind: "signing";
  time_ms: number;
  transaction: Transaction;
}

/** A fault that was in effect during the whole interval. */
export interface Fault {
  kind: "fault";
  name: string;
  start_ms: number;
  end_ms: number;
  /** Nodes that were dead or paused. */
  stopped_nodes?: string[];
  /** The sides of a two-way partition. A node on no side reaches all. */
  sides?: string[][];
  /** Whether no new block may finalize for a reason that the other fields do not show. */
  prevents_finality?: boolean;
  /** Nodes whose answers are ignored, because they ran a test program that misbehaves. */
  faulty_nodes?: string[];
  /** Whether a holder's wall clock was wrong. */
  has_wrong_clock?: boolean;
}

/** `node` had no process at `time_ms`, and started afterwards. */
export interface Restart {
  kind: "restart";
  node: string;
  time_ms: number;
}

/** No node had a process at `time_ms`. All then started from empty disks or from backups that began after `backup_start_ms`. */
export interface ClusterRestore {
  kind: "cluster_restore";
  backup_start_ms: number;
  time_ms: number;
}

/** Workers deliver this payment until the end of the history, so it must be applied exactly once. */
export interface Obligation {
  kind: "obligation";
  key: string;
  reference: Hex;
}

/** A result that only the program which ran the cluster can know. */
export interface Assertion {
  kind: "assertion";
  check: "recovery" | "tools";
  is_satisfied: boolean;
  description: string;
}

/** The balance that the payout files must leave in an account. */
export interface ExpectedBalance {
  kind: "expected_balance";
  account_id: number;
  balance: number;
}

/** Whether a dry run after the last restore found `file` paid. The interval is that of the run that reported it as paid. */
export interface PayoutRecheck {
  kind: "payout_recheck";
  file: string;
  start_ms: number;
  end_ms: number;
  is_already_paid: boolean;
}

/** The blocks that appeared on, or disappeared from, each holder's disk since the previous scan. */
export interface DiskScan {
  kind: "disk_scan";
  time_ms: number;
  changes: { node: string; added: string[]; removed: string[] }[];
}

export function formatBlockKey(height: number | bigint, orderingId: Hex): string {
  return `${height}/${orderingId.slice(0, 16)}`;
}

/** A holder's disk was damaged at `start_ms`. It reported ready, or had repaired silent corruption, at `end_ms`. */
export interface DataLoss {
  kind: "data_loss";
  node: string;
  start_ms: number;
  end_ms?: number;
}

/** The longest finality gap according to `bench`, which waited for transfers throughout the interval. */
export interface ReportedGap {
  kind: "reported_gap";
  start_ms: number;
  end_ms: number;
  gap_ms: number;
}

export type HistoryEvent =
  | ExpectedBalance
  | PayoutRecheck
  | Exchange
  | Signing
  | Fault
  | Restart
  | ClusterRestore
  | Obligation
  | Assertion
  | DiskScan
  | DataLoss
  | ReportedGap;
export type WriteEvent = (event: HistoryEvent) => void;

/** The fields of the events that people write: "type" if required, and "type?" if optional. */
const FIELD_TYPES: Record<string, Record<string, string> | undefined> = {
  fault: {
    name: "string",
    start_ms: "number",
    end_ms: "number",
    stopped_nodes: "object?",
    sides: "object?",
    prevents_finality: "boolean?",
    faulty_nodes: "object?",
    has_wrong_clock: "boolean?",
  },
  expected_balance: { account_id: "number", balance: "number" },
  payout_recheck: { file: "string", start_ms: "number", end_ms: "number", is_already_paid: "boolean" },
  restart: { node: "string", time_ms: "number" },
  cluster_restore: { backup_start_ms: "number", time_ms: "number" },
  obligation: { key: "string", reference: "string" },
  data_loss: { node: "string", start_ms: "number", end_ms: "number?" },
  reported_gap: { start_ms: "number", end_ms: "number", gap_ms: "number" },
  assertion: { check: "string", is_satisfied: "boolean", description: "string" },
};

/** Creates `path`, which must not exist. Writes are unbuffered, so killing the process loses no event. */
export function createHistoryFile(path: string): WriteEvent {
  const descriptor = openSync(path, "ax");
  const encodeEvent = createPackingEncoder();
  return (event) => {
    appendFileSync(descriptor, `${encodeEvent(event)}\n`);
  };
}

/** A misspelled field would otherwise disable a check without notice. */
function isValidEvent({ kind, ...fields }: Record<string, unknown>): boolean {
  const types = FIELD_TYPES[String(kind)];
  if (!types) return kind === "exchange" || kind === "signing" || kind === "disk_scan";
  return Object.keys({ ...types, ...fields }).every((name) =>
    name in fields ? types[name]?.startsWith(typeof fields[name]) : types[name]?.endsWith("?"),
  );
}

function parseLine(line: string): Record<string, unknown> | undefined {
  try {
    return JSON.parse(line) as Record<string, unknown>;
  } catch {
    return undefined;
  }
}

async function readHistoryFile(path: string): Promise<HistoryEvent[]> {
  const events: unknown[] = [];
  let lineNumber = 0;
  let syntaxError: string | undefined;
  for await (const line of createInterface({ input: createReadStream(path) })) {
    lineNumber++;
    if (line.trim() === "") continue;
    if (syntaxError) throw new Error(syntaxError);
    const event = parseLine(line);
    if (!event) syntaxError = `line ${lineNumber} of ${path} is not JSON`;
    else if (isValidEvent(event)) events.push(event);
    else throw new Error(`line ${lineNumber} of ${path} has an unknown kind, or a missing, unknown or mistyped field`);
  }
  if (syntaxError) logProgress(`warning: ${syntaxError}, and is ignored because it is the last`);
  events.forEach(createUnpacker());
  return events as HistoryEvent[];
}

/** The last line of a file may be truncated, as after a crash of its writer. */
export async function readHistoryFiles(paths: string[]): Promise<HistoryEvent[]> {
  return (await Promise.all(paths.map(readHistoryFile))).flat();
}
