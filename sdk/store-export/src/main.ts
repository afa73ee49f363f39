import { createWriteStream } from "node:fs";
import { link, rm } from "node:fs/promises";
import { pipeline } from "node:stream/promises";
import { parseArgs } from "node:util";

import { readFileStore } from "./file-store.js";
import { readRecordFile } from "./record-file.js";
import { csvHeader, formatRow, type Reservation } from "./reservation.js";

const usage = "usage: main.js (--store DIRECTORY | --records FILE) --wallet ID --output CSV [--chain-id HEX]";

interface Options {
  reservations: AsyncIterable<Reservation>;
  accountId: number;
  chainId: string | undefined;
  outputPath: string;
}

function parseOptions(): Options {
  const text = { type: "string" } as const;
  const options = { store: text, records: text, wallet: text, output: text, "chain-id": text };
  const { store, records, wallet = "", output, "chain-id": chainId } = parseArgs({ options }).values;
  if (!/^\d{1,10}$/.test(wallet)) throw new Error("--wallet needs an account id");
  if (output === undefined) throw new Error("--output is missing");
  if ((store === undefined) === (records === undefined))
    throw new Error("expected exactly one of --store and --records");
  const reservations = store === undefined ? readRecordFile(records as string) : readFileStore(store);
  return { reservations, accountId: Number(wallet), chainId: chainId?.toLowerCase(), outputPath: output };
}

async function* formatLines({ reservations, accountId, chainId }: Options): AsyncGenerator<string> {
  const walletIds = new Set<string>();
  const selectedIds = new Set<string>();
  let rowCount = 0;
  yield `${csvHeader}\n`;
  for await (const reservation of reservations) {
    const { walletId, idempotencyKey } = reservation;
    const [, recordChainId, recordAccountId] = /^([0-9a-f]{64})\/(\d+)$/.exec(walletId) ?? [];
    if (recordChainId === undefined) continue;
    walletIds.add(walletId);
    if (Number(recordAccountId) !== accountId || recordChainId !== (chainId ?? recordChainId)) continue;
    selectedIds.add(walletId);
    if (/\p{Cs}/u.test(idempotencyKey)) {
      console.error(
        `skipped ${JSON.stringify(idempotencyKey)}: a key with an unpaired surrogate can no longer be paid`,
      );
      continue;
    }
    rowCount++;
    yield `${formatRow(reservation)}\n`;
  }
  if (selectedIds.size !== 1) {
    throw new Error(
      `the store has keys of wallet ${accountId} on ${selectedIds.size} matching chains, expected 1. Select --chain-id and ` +
        `--wallet from [${[...walletIds].slice(0, 20).join(", ")}]`,
    );
  }
  console.log(`${rowCount} keys of ${[...selectedIds].join()}`);
}

/** An import of an incomplete list would leave paid keys unused, so the file appears only once it is complete. */
async function exportKeys(options: Options): Promise<void> {
  const temporaryPath = `${options.outputPath}.${process.pid}.partial`;
  try {
    await pipeline(formatLines(options), createWriteStream(temporaryPath, { flags: "wx", mode: 0o600 }));
    // Unlike a rename, this fails if the output exists.
    await link(temporaryPath, options.outputPath);
  } finally {
    await rm(temporaryPath, { force: true });
  }
}

let options: Options | undefined;
try {
  await exportKeys((options = parseOptions()));
} catch (error) {
  console.error(`error: ${(error as Error).message}${options === undefined ? `\n${usage}` : ""}`);
  process.exitCode = options === undefined ? 2 : 1;
}
