import assert from "node:assert/strict";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import type { TestContext } from "node:test";

import { type Browser, type BrowserContextOptions, chromium, type Page } from "playwright-core";

import { type Cluster, runProgram, testTimeoutMs } from "./cluster.js";

/** With `trustedCluster`, the browser has that cluster's `ca.pem` in a certificate database of its own. */
export async function launchBrowser(trustedCluster?: Cluster): Promise<Browser> {
  const executablePath = process.env.CHROMIUM ?? (await runProgram("sh", ["-c", "command -v chromium"])).stdout.trim();
  if (trustedCluster === undefined) return chromium.launch({ executablePath });
  const databaseDirectory = join(trustedCluster.rootDirectory, ".pki/nssdb");
  mkdirSync(databaseDirectory, { recursive: true });
  const database = ["-d", `sql:${databaseDirectory}`];
  const authorityPath = join(trustedCluster.directory, "ca.pem");
  await runProgram("certutil", [...database, "-N", "--empty-password"]);
  await runProgram("certutil", [...database, "-A", "-n", "cluster", "-t", "C,,", "-i", authorityPath]);
  return chromium.launch({ executablePath, env: { ...process.env, HOME: trustedCluster.rootDirectory } });
}

/** The test fails if the page throws, violates its policy or requests another origin. */
export async function openCheckedPage(
  browser: Browser,
  context: TestContext,
  url: string,
  options: BrowserContextOptions = {},
) {
  const page = await browser.newPage({ viewport: { width: 1200, height: 700 }, ...options });
  const problems: string[] = [];
  page.setDefaultTimeout(testTimeoutMs);
  page.on("pageerror", (error) => problems.push(error.message));
  page.on(
    "console",
    (message) => /Content Security Policy|Trusted/.test(message.text()) && problems.push(message.text()),
  );
  page.on(
    "request",
    (request) => new URL(request.url()).origin !== new URL(url).origin && problems.push(request.url()),
  );
  context.after(async () => {
    await page.close();
    assert.deepEqual(problems, []);
  });
  const response = await page.goto(url);
  assert.match(response?.headers()["content-security-policy"] ?? "", /^default-src 'none'; script-src 'self';/);
  return page;
}

export async function saveScreenshot(page: Page, name: string) {
  const directory = process.env.PROOFLEDGER_SCREENSHOT_DIRECTORY;
  if (directory !== undefined) await page.screenshot({ path: join(directory, `${name}.png`), fullPage: true });
}

export async function submitForm(page: Page, formName: string, ...values: string[]) {
  const form = page.locator(`#search form[name=${formName}]`);
  for (const [index, value] of values.entries()) await form.locator("input").nth(index).fill(value);
  await form.getByRole("button").click();
}

export async function waitForResult(page: Page, expectedText: string | RegExp) {
  await page.locator("#result[aria-busy=false]", { hasText: expectedText }).waitFor();
}
