import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";

import { packageDirectory, runProgram } from "./support/cluster.js";

test("the API description passes the recommended rules of redocly lint", async () => {
  const { stdout } = await runProgram(
    join(packageDirectory, "node_modules/.bin/redocly"),
    ["lint", "--format", "json", join(packageDirectory, "../docs/openapi.yaml")],
    { env: { ...process.env, REDOCLY_TELEMETRY: "off", REDOCLY_SUPPRESS_UPDATE_NOTICE: "true" } },
  );
  assert.equal((JSON.parse(stdout) as { totals: { errors: number } }).totals.errors, 0);
});
