import assert from "node:assert/strict";
import { test } from "node:test";
import { copyPauses } from "../src/checker/branch-pauses.js";
import type { Header } from "../src/format/api.js";

type BlockTimes = Parameters<typeof copyPauses>[0];

/** `formatHeight` selects the representation of the headers, which differs between responses. */
function createChain(hashes: string[], formatHeight: (height: number) => unknown): BlockTimes {
  const chain = { headers: new Map(), headersByHeight: new Map(), pausedMsByHeight: new Map() };
  for (const [index, hash] of hashes.entries()) {
    const header = { height: formatHeight(index + 1) } as Header;
    chain.headers.set(header, { hash });
    chain.headersByHeight.set(index + 1, header);
  }
  return chain;
}

test("a branch has the pauses of its surviving blocks, and none of a block that replaced its own", () => {
  const finalChain = createChain(["01", "02", "03", "ff"], String);
  finalChain.pausedMsByHeight.set(2, 0).set(3, 7).set(4, 900);
  const branch = createChain(["01", "02", "03", "04"], Number);
  copyPauses(finalChain, branch);
  assert.deepEqual(Object.fromEntries(branch.pausedMsByHeight), { 2: 0, 3: 7, 4: 7 });
});
