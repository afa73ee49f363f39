export function groupBy<K, V>(values: Iterable<V>, getKey: (value: V) => K): Map<K, V[]> {
  const groups = new Map<K, V[]>();
  for (const value of values) {
    const key = getKey(value);
    const group = groups.get(key);
    if (group) group.push(value);
    else groups.set(key, [value]);
  }
  return groups;
}

/** Returns the index of the first value that is not `isBefore`. All such values must follow all others. */
export function findPartitionPoint<T>(values: readonly T[], isBefore: (value: T) => boolean): number {
  let [low, high] = [0, values.length];
  while (low < high) {
    const middle = (low + high) >>> 1;
    if (isBefore(values[middle] as T)) low = middle + 1;
    else high = middle;
  }
  return low;
}

export function createRange(count: number): number[] {
  return Array.from({ length: count }, (_, index) => index);
}

/** Calls `visit` for each value, with at most `concurrency` calls in progress. */
export async function visitConcurrently<T>(
  values: readonly T[],
  concurrency: number,
  visit: (value: T) => Promise<unknown>,
): Promise<void> {
  const iterator = values.values();
  const runWorker = async () => {
    for (const value of iterator) await visit(value);
  };
  await Promise.all(createRange(concurrency).map(runWorker));
}

/** Returns `value`, and throws if it is undefined. */
export function requireValue<T>(value: T | undefined, name: string): T {
  if (value === undefined) throw new Error(`${name} is missing`);
  return value;
}
