// A restore of the whole cluster can replace final blocks, and the new chain uses their nonces again. So the store keeps
// a log of anchors: headers at or above every receipt that its records rest on. If the chain lacks the last one, the
// store starts a new generation, in which only its reservations and signed transactions remain.

import { hashHeader, type Header } from "../format/chain.js";
import type { Session } from "../session.js";
import { StaleViewError, type StoreView } from "./store-view.js";

export interface Anchor {
  /** The position in the log, from 1. */
  index: number;
  generation: number;
  height: bigint;
  timestampMs: bigint;
  headerHash: string;
}

const probeOffsets = Array.from({ length: 24 }, (_, exponent) => 2 ** exponent);
const digitCount = 16;

/** Returns the last anchor of the log. The first call sets the view's generation. */
export async function loadAnchor(view: StoreView): Promise<Anchor | undefined> {
  // A store cannot list records, so this is an exponential search.
  for (;;) {
    const indexes = probeOffsets.map((offset) => (view.anchor?.index ?? 0) + offset);
    const records = await view.findReservations(`${view.walletId}/anchors`, indexes.map(String));
    const position = records.findLastIndex((record) => record !== undefined);
    const record = records[position];
    if (record === undefined) break;
    adoptAnchor(view, indexes[position] as number, record.operation);
  }
  view.generation ??= view.anchor?.generation ?? 0;
  checkGeneration(view);
  return view.anchor;
}

/**
 * Anchors the store at `header`, a recent one, if its chain has `anchor`. Otherwise starts a generation, and throws
 * `StaleViewError`. Returns false if `header` is too old to decide that.
 */
export async function verifyAnchor(
  session: Session,
  view: StoreView,
  anchor: Anchor | undefined,
  header: Header,
): Promise<boolean> {
  if (anchor !== undefined && anchor.headerHash !== hashHeader(header)) {
    const isAbove = BigInt(header.height) > anchor.height;
    // A header that is lower and yet later is of another chain.
    if (BigInt(header.height) < anchor.height && BigInt(header.timestamp_ms) <= anchor.timestampMs) return false;
    if (!isAbove || (await session.isHeaderReplaced(anchor.height, anchor.headerHash))) {
      while (view.anchor?.generation === anchor.generation) await appendAnchor(view, anchor.generation + 1, header);
    }
  }
  await raiseAnchor(view, header);
  return true;
}

/** Must complete before the store records anything about the transactions up to `header`. */
export async function raiseAnchor(view: StoreView, header: Header): Promise<void> {
  for (;;) {
    checkGeneration(view);
    if (view.anchor !== undefined && view.anchor.height >= BigInt(header.height)) return;
    await appendAnchor(view, view.generation ?? 0, header);
  }
}

/** If another worker has taken the next index, the view advances to the end of the log instead. */
async function appendAnchor(view: StoreView, generation: number, header: Header): Promise<void> {
  const index = (view.anchor?.index ?? 0) + 1;
  const numbers = [generation, header.height, header.timestamp_ms];
  const operation =
    numbers.map((number) => BigInt(number).toString(16).padStart(digitCount, "0")).join("") + hashHeader(header);
  const request = { idempotencyKey: String(index), operation };
  const [record] = await view.reserveNonces(`${view.walletId}/anchors`, [request], 0n);
  if (record?.operation === operation) adoptAnchor(view, index, operation);
  else await loadAnchor(view);
}

function adoptAnchor(view: StoreView, index: number, value: string): void {
  if (index <= (view.anchor?.index ?? 0)) return;
  const parseNumber = (position: number) =>
    BigInt(`0x${value.slice(position * digitCount, (position + 1) * digitCount)}`);
  view.anchor = {
    index,
    generation: Number(parseNumber(0)),
    height: parseNumber(1),
    timestampMs: parseNumber(2),
    headerHash: value.slice(3 * digitCount),
  };
}

function checkGeneration(view: StoreView): void {
  if ((view.anchor?.generation ?? 0) === view.generation) return;
  view.isStale = true;
  throw new StaleViewError();
}
