import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { LedgerError } from "../src/index.js";
import { RefusalError } from "../src/transport/producer.js";
import { isPermanent } from "../src/transport/retry.js";
import { packageDirectory } from "./support/cluster.js";

test("no code that error_codes.txt declares retryable ends a query", () => {
  const sourceDirectory = join(packageDirectory, "../src");
  const codes = readdirSync(sourceDirectory, { recursive: true, encoding: "utf8" })
    .filter((path) => path.endsWith("error_codes.txt"))
    .flatMap((path) => readFileSync(join(sourceDirectory, path), "utf8").match(/^\w+(?= retryable$)/gm) ?? []);
  assert.ok(codes.includes("token_not_received"));
  const isEnding = (code: string) =>
    isPermanent(new LedgerError(code, "")) || isPermanent(new RefusalError(code, "", true));
  assert.deepEqual(codes.filter(isEnding), []);
});
