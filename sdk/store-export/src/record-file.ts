import { open } from "node:fs/promises";

import type { Reservation } from "./reservation.js";

const fieldNames = ["walletId", "idempotencyKey", "operation", "nonce"] as const;

/** Reads a dump of a user's own `PaymentStore`, with one JSON object on each line. */
export async function* readRecordFile(path: string): AsyncGenerator<Reservation> {
  let lineNumber = 0;
  for await (const line of (await open(path)).readLines()) {
    lineNumber++;
    if (line.trim() === "") continue;
    try {
      yield parseRecord(line);
    } catch (cause) {
      throw new Error(`line ${lineNumber} of ${path}: ${(cause as Error).message}`, { cause });
    }
  }
}

function parseRecord(line: string): Reservation {
  const record = Object(JSON.parse(line)) as Record<string, unknown>;
  // A JSON number would round a nonce above 2^53.
  const invalidName = fieldNames.find((name) => typeof record[name] !== "string");
  if (invalidName !== undefined) throw new Error(`${invalidName} is not a string`);
  return record as unknown as Reservation;
}
