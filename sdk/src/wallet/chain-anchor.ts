// A restore of the whole cluster can replace final blocks, and the new chain uses their nonces again. So the store keeps
// a log of anchors: headers at or above every receipt that its records rest on. If the chain lacks the last one, the
// store starts a new generation, in which only its reservations and signed transactions remain.

import { type FinalityProof, hashHeader, type Header } from "../format/chain.js";
import { restoreCheckAgeMaxMs, type Session } from "../session.js";
import { type ChainTime, hasRecoverySince } from "../verification/recovery.js";
import { StaleViewError, type StoreView } from "./store-view.js";

export interface Anchor extends ChainTime {
  /** The position in the log, from 1. */
  index: number;
  generation: number;
  height: bigint;
  headerHash: string;
  /** The last earlier anchor whose header check had no result or a provisional one, and which remains to be checked, or 0. */
  uncheckedIndex: number;
}

type AnchoredBlock = ChainTime & Pick<Anchor, "height" | "headerHash">;

const probeOffsets = Array.from({ length: 24 }, (_, exponent) => 2 ** exponent);
const digitCount = 16;
const hashDigitCount = 64;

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
 * Anchors the store at the header of `proof`, a recent one, if its chain has `anchor`. If that is lost, or pruned since
 * a recovery, starts a generation, and throws `StaleViewError`. Returns false if the header is too old to decide that.
 * Must complete before the store records anything about the transactions up to the header.
 */
export async function verifyAnchor(
  session: Session,
  view: StoreView,
  anchor: Anchor | undefined,
  proof: FinalityProof,
): Promise<boolean> {
  const header = proof.headers[0] as Header;
  const block = describeBlock(session, proof);
  let uncheckedIndex = anchor?.uncheckedIndex ?? 0;
  if (anchor !== undefined && anchor.headerHash !== hashHeader(header)) {
    const isAbove = BigInt(header.height) > anchor.height;
    // A header that is lower and yet later is of another chain.
    if (BigInt(header.height) < anchor.height && BigInt(header.timestamp_ms) <= anchor.timestampMs) return false;
    const { isReplaced, isProvisional } = isAbove
      ? await session.checkHeader(anchor.height, anchor.headerHash)
      : { isReplaced: true, isProvisional: false };
    const hasRecovery = hasRecoverySince(anchor, block.highestView);
    if (isReplaced ?? hasRecovery) await startGeneration(view, anchor, block);
    if (isReplaced === undefined || (isProvisional && hasRecovery)) uncheckedIndex = anchor.index;
  }
  for (;;) {
    checkGeneration(view);
    if (view.anchor !== undefined && view.anchor.height >= BigInt(header.height)) return true;
    // A successor of `anchor` can be of a lost block, so it needs its own check.
    if (view.anchor !== anchor) return verifyAnchor(session, view, view.anchor, proof);
    await appendAnchor(view, { ...block, generation: view.generation ?? 0, uncheckedIndex });
  }
}

/**
 * Returns once the loss of the block of `proof` implies that of the view's anchor, or throws `StaleViewError`. Anchoring
 * at a later response would not ensure that, because a restore can precede it.
 */
export async function anchorProof(
  session: Session,
  view: StoreView,
  { finality }: { finality: FinalityProof },
): Promise<void> {
  await verifyAnchor(session, view, view.anchor, finality);
  const isAnchor = view.anchor?.headerHash === hashHeader(finality.headers[0] as Header);
  if (!isAnchor && (await session.isProofLost(finality))) discardView(view);
}

/**
 * Throws `StaleViewError` if the chain has lost the view's anchor, and so possibly the claim and the fences that make its
 * nonces safe. Must complete before each submission of a request. It does not access the store.
 */
export async function confirmAnchor(session: Session, view: StoreView, accountId: number): Promise<void> {
  checkGeneration(view);
  const { anchor } = view;
  // The monotonic clock omits the time for which the machine was suspended.
  const startTimeMs = Date.now();
  if (anchor === undefined || Math.abs(startTimeMs - view.anchorCheckTimeMs) < restoreCheckAgeMaxMs) return;
  // This waits for a recovery to end. Until then, producers can deny having any header.
  const block = describeBlock(session, (await session.fetchAccount(accountId)).proof.finality);
  if (block.height < anchor.height && hasRecoverySince(anchor, block.highestView)) discardView(view);
  if (block.headerHash !== anchor.headerHash) {
    const isReplaced = await session.isHeaderReplaced(anchor.height, anchor.headerHash);
    if (isReplaced ?? hasRecoverySince(anchor, block.highestView)) discardView(view);
  }
  view.anchorCheckTimeMs = startTimeMs;
}

/** Checks the anchors that were replaced unchecked, as while an archive was down. Throws like `verifyAnchor`. */
export async function verifyUncheckedAnchors(session: Session, view: StoreView, proof: FinalityProof): Promise<void> {
  for (let last = view.anchor; last !== undefined && last.uncheckedIndex !== 0; last = view.anchor) {
    const [record] = await view.findReservations(`${view.walletId}/anchors`, [String(last.uncheckedIndex)]);
    if (record === undefined) return;
    const anchor = parseAnchor(last.uncheckedIndex, record.operation);
    const availability = await session.probeHeader(anchor.height);
    if (availability === "unreachable") return;
    if (availability === "available") {
      const { isReplaced, isProvisional } = await session.checkHeader(anchor.height, anchor.headerHash);
      const block = describeBlock(session, proof);
      if (isReplaced) await startGeneration(view, anchor, block);
      else if (isReplaced === undefined || (isProvisional && hasRecoverySince(anchor, block.highestView))) return;
    }
    checkGeneration(view);
    const current = view.anchor as Anchor;
    if (current.uncheckedIndex === anchor.index)
      await appendAnchor(view, { ...current, uncheckedIndex: anchor.uncheckedIndex });
    checkGeneration(view);
  }
}

async function startGeneration(view: StoreView, { generation }: Anchor, block: AnchoredBlock): Promise<void> {
  while (view.anchor?.generation === generation) {
    await appendAnchor(view, { ...block, generation: generation + 1, uncheckedIndex: 0 });
  }
}

function describeBlock(session: Session, proof: FinalityProof): AnchoredBlock {
  const header = proof.headers[0] as Header;
  return { ...session.chain.getTime(proof), height: BigInt(header.height), headerHash: hashHeader(header) };
}

/** If another worker has taken the next index, the view advances to the end of the log instead. */
async function appendAnchor(view: StoreView, anchor: Omit<Anchor, "index">): Promise<void> {
  const index = (view.anchor?.index ?? 0) + 1;
  const formatNumber = (number: number | bigint) => number.toString(16).padStart(digitCount, "0");
  const operation =
    [anchor.generation, anchor.height, anchor.timestampMs].map(formatNumber).join("") +
    anchor.headerHash +
    [anchor.uncheckedIndex, anchor.highestView].map(formatNumber).join("");
  const request = { idempotencyKey: String(index), operation };
  const [record] = await view.reserveNonces(`${view.walletId}/anchors`, [request], 0n);
  if (record?.operation === operation) adoptAnchor(view, index, operation);
  else await loadAnchor(view);
}

function adoptAnchor(view: StoreView, index: number, value: string): void {
  if (index > (view.anchor?.index ?? 0)) view.anchor = parseAnchor(index, value);
}

function parseAnchor(index: number, value: string): Anchor {
  const parseNumber = (offset: number) => BigInt(`0x0${value.slice(offset, offset + digitCount)}`);
  const hashEnd = 3 * digitCount + hashDigitCount;
  return {
    index,
    generation: Number(parseNumber(0)),
    height: parseNumber(digitCount),
    timestampMs: parseNumber(2 * digitCount),
    headerHash: value.slice(3 * digitCount, hashEnd),
    uncheckedIndex: Number(parseNumber(hashEnd)),
    highestView: parseNumber(hashEnd + digitCount),
  };
}

function checkGeneration(view: StoreView): void {
  if ((view.anchor?.generation ?? 0) !== view.generation) discardView(view);
}

export function discardView(view: StoreView): never {
  view.isStale = true;
  throw new StaleViewError();
}
