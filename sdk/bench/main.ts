// Usage: npm run bench [-- verification|payments|workers...]
// Times certificate verification for 4,000 validators, and the SDK on a new local cluster.

import assert from "node:assert/strict";

import { benchmarkPayments } from "./payments.js";
import { benchmarkVerification } from "./verification.js";
import { benchmarkWorkers } from "./workers.js";

const benchmarks = new Map(
  Object.entries({ verification: benchmarkVerification, payments: benchmarkPayments, workers: benchmarkWorkers }),
);
const names = process.argv.length > 2 ? process.argv.slice(2) : [...benchmarks.keys()];
for (const name of names)
  await (benchmarks.get(name) ?? assert.fail(`${name} is not one of ${[...benchmarks.keys()].join(", ")}`))();
