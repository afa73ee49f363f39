// Usage: npm run test:mutations [-- NAME_PREFIX]
// Removes each safety rule in turn from a copy of the compiled package, and requires its test file to fail.

import { cpSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";

import { packageDirectory, runProgram } from "./cluster.js";
import { mutations } from "./mutations.js";

// The copy is as deep as the original, so that its tests find the programs and the vectors.
const copyDirectory = join(packageDirectory, "dist-mutation");

function runTests(testFile: string): Promise<boolean> {
  return runProgram(process.execPath, [join(copyDirectory, "test", `${testFile}.test.js`)], {
    maxBuffer: Infinity,
  }).then(
    () => true,
    () => false,
  );
}

const selected = [...mutations].filter(([name]) => name.startsWith(process.argv[2] ?? ""));
cpSync(join(packageDirectory, "dist"), copyDirectory, { recursive: true });
try {
  for (const testFile of new Set(selected.map(([, mutation]) => mutation.testFile))) {
    if (!(await runTests(testFile))) throw new Error(`${testFile} fails without a mutation`);
  }
  for (const [name, { module, original, replacement, testFile }] of selected) {
    const path = join(copyDirectory, "src", `${module}.js`);
    const source = readFileSync(path, "utf8");
    writeFileSync(path, source.replace(original, replacement));
    const isMissed = await runTests(testFile);
    writeFileSync(path, source);
    console.log(`${isMissed ? "MISSED" : "caught"} ${name} | ${testFile}`);
    if (isMissed) process.exitCode = 1;
  }
} finally {
  rmSync(copyDirectory, { recursive: true });
}
