import { clipRanges, findRange, mergeRanges, subtractRanges, type UsedRange } from "./nonce-gaps.js";

const radix = 4n;
const nonceCount = 2n ** 64n;

/**
 * The used nonces whose receipts need not be read again: the transaction is the store's own, or is indexed.
 *
 * A store can neither list nor update records, so the set is stored as one key for each aligned range whose size is a
 * power of `radix`. A lookup asks for all such ranges around a nonce, and adjacent ranges combine into larger ones.
 */
export class ImportProgress {
  #ranges: UsedRange[] = [];
  #unsavedRanges: UsedRange[] = [];

  addRange(range: UsedRange): void {
    this.#unsavedRanges.push(range);
  }

  listMissingRanges(ranges: readonly UsedRange[]): UsedRange[] {
    this.#unsavedRanges = mergeRanges(this.#unsavedRanges);
    return subtractRanges(subtractRanges(ranges, this.#ranges), this.#unsavedRanges);
  }

  /** Returns the keys that record the additions since the last call. */
  takeUnsavedKeys(): string[] {
    const additions = subtractRanges(mergeRanges(this.#unsavedRanges.splice(0)), this.#ranges);
    if (additions.length === 0) return [];
    this.#ranges = mergeRanges([...this.#ranges, ...additions]);
    const alignedRanges = additions.flatMap((addition) =>
      splitIntoAlignedRanges(findRange(this.#ranges, addition.first) as UsedRange).filter(
        (range) => clipRanges([range], addition).length > 0,
      ),
    );
    return [...new Set(alignedRanges.map(formatKey))];
  }
}

/** Returns, by key, every aligned range that contains one of `nonces`. */
export function listEnclosingRanges(nonces: readonly bigint[]): Map<string, UsedRange> {
  const ranges = new Map<string, UsedRange>();
  for (const nonce of nonces) {
    for (let size = 1n; size < nonceCount; size *= radix) {
      const first = nonce - (nonce % size);
      const range = { first, last: first + size - 1n };
      const key = formatKey(range);
      if (ranges.has(key)) break;
      ranges.set(key, range);
    }
  }
  return ranges;
}

function splitIntoAlignedRanges({ first, last }: UsedRange): UsedRange[] {
  const ranges: UsedRange[] = [];
  while (first <= last) {
    let size = 1n;
    while (first % (size * radix) === 0n && first + size * radix - 1n <= last) size *= radix;
    ranges.push({ first, last: first + size - 1n });
    first += size;
  }
  return ranges;
}

function formatKey({ first, last }: UsedRange): string {
  return `imported/${first}-${last}`;
}
