import assert from "node:assert/strict";
import { chmodSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519";

import {
  Client,
  type ClientOptions,
  createSigner,
  encodeReference,
  formatPublicKey,
  formatReference,
  type LedgerError,
  parsePublicKey,
  type PaymentRequest,
  readKeyFile,
  Verifier,
} from "../src/index.js";
import { isKeyFileProtected } from "../src/signer.js";
import { copyPaymentRequest, createTransfer } from "../src/wallet/requests.js";
import { createTemporaryDirectory } from "./support/cluster.js";
import { startMockProducer } from "./support/mock-producer.js";
import { addRegistry, vectors } from "./support/vectors.js";

const { genesis } = vectors;

test("an invalid payment request names its field", () => {
  const cases: [object, string][] = [
    [{ amount: 12.5 }, "amount_invalid"],
    [{ amount: "0.00" }, "amount_invalid"],
    [{ amount: undefined }, "amount_invalid"],
    [{ minorUnits: 1n }, "amount_invalid"],
    [{ amount: undefined, minorUnits: 5 }, "amount_invalid"],
    [{ amount: undefined, minorUnits: 2n ** 63n }, "amount_invalid"],
    [{ recipient: 1.5 }, "address_invalid"],
    [{ recipient: null }, "address_invalid"],
    [{ reference: "é".repeat(513) }, "reference_invalid"],
    [{ reference: "a\0" }, "reference_invalid"],
    [{ reference: "\ud800" }, "reference_invalid"],
    [{ reference: null }, "reference_invalid"],
    [{ reference: new Uint8Array(17) }, "reference_invalid"],
    [{ currency: "JPY" }, "currency_invalid"],
    [{ currency: null }, "currency_invalid"],
    [{ currencyCode: "JPY" }, "request_invalid"],
    [{ sender: 5 }, "request_invalid"],
    [{ dryRun: true }, "request_invalid"],
    [{ constructor: 1 }, "request_invalid"],
    [{ allowDuplicate: true }, "request_invalid"],
    [{ retryFailed: "false" }, "request_invalid"],
    [{ replacesAttempt: -1 }, "request_invalid"],
    [{ replacesAttempt: 0.5 }, "request_invalid"],
    [{ replacesAttempt: 65_535 }, "request_invalid"],
    [{ idempotencyKey: "\ud800" }, "idempotency_key_invalid"],
    [{ idempotencyKey: "" }, "idempotency_key_invalid"],
    [{ idempotencyKey: 7 }, "idempotency_key_invalid"],
    [{ idempotencyKey: "k".repeat(256) }, "idempotency_key_invalid"],
  ];
  for (const [fields, code] of cases) {
    const request = { idempotencyKey: "key", recipient: 2, amount: "1", ...fields } as PaymentRequest;
    assert.throws(() => createTransfer(copyPaymentRequest(request), { code: "USD", decimalCount: 2 }), { code });
  }
});

test("every call refuses an unknown or mistyped option before any connection", async (context) => {
  const client = new Client({ genesis, urls: [await startMockProducer(context, () => assert.fail())], timeoutMs: 1 });
  const signer = createSigner(Buffer.alloc(32));
  const wallet = client.createWallet({ account: 1, signer });
  const [idempotencyKey, key] = ["a", signer.publicKey];
  const calls = [
    () => new Verifier({ genesis, checkPoint: "" } as never),
    () => client.createWallet({ account: 1, signer, currency: "JPY" } as never),
    () => client.createWallet({ account: 1, signer, earlierKeys: "some" } as never),
    () => client.createWallet({ account: 1, signer, firstNonce: 5n } as never),
    () => client.createWallet({ account: 1, signer: Promise.resolve(signer) } as never),
    () => client.streamOutcomes({ acount: 1 } as never).next(),
    () => client.streamOutcomes({ verify: 0 } as never).next(),
    () => client.streamOutcomes({ cursor: null } as never).next(),
    () => client.readStatement(1, { from: "2027-01-01" } as never).next(),
    () => wallet.pay({ idempotencyKey, recipient: 2, amount: "1", memo: "" } as never),
    () => client.streamOutcomes({ cursor: "5-0", fromHeight: 5 }).next(),
    () => client.streamOutcomes({ fromHeight: -1 }).next(),
    () => client.readStatement(1, { pageSize: 0 }).next(),
    () => client.getStatus({ sender: 1, idempotencyKey, nonce: 0n } as never),
    () => wallet.abortAttempt({ idempotencyKey, attempt: 65_536 }),
    () => wallet.abortAttempt({ idempotencyKey } as never),
    () => wallet.cancelKey({ idempotencyKey, attempt: 1 } as never),
    ...[
      [{ account: 2, signer }],
      [{ account: 2, idempotencyKey }],
      [{ account: 2, signer, idempotencyKey, attempt: -1 }],
      [2, 2].map((account) => ({ account, signer, idempotencyKey })),
      [1, 2].map((account) => ({ account, signer, idempotencyKey: "other" })),
      Array.from({ length: 17 }, (_, index) => ({ account: 2 + index, signer, idempotencyKey })),
    ].map((cosigners) => () => wallet.redeem({ idempotencyKey, account: 2, minorUnits: 1n, cosigners } as never)),
    () => wallet.payBatch(new Set() as never),
    () => wallet.openAccount({ idempotencyKey, ownerKey: key, currency: "USD", balance: "5" } as never),
    () => wallet.rotateKey({ idempotencyKey, newKey: key, account: 2 } as never),
  ];
  for (const call of calls) {
    await assert.rejects(
      Promise.resolve().then<unknown>(call),
      { code: /^(option|request)_invalid$/ },
      call.toString(),
    );
  }
});

test("a program that passes a store is told how to upgrade", async () => {
  const client = new Client({ genesis, urls: ["http://127.0.0.1:1"] });
  const options = { account: 1, signer: createSigner(Buffer.alloc(32)), store: {}, earlierKeys: "none" } as const;
  const expected = { code: "option_invalid", message: /proofledger wallet import/ };
  assert.throws(() => client.createWallet(options), expected);
  const { FileStore } = (await import("../src/index.js")) as unknown as { FileStore: new (path: string) => object };
  assert.throws(() => new FileStore("payments"), expected);
});

test("a reference is displayed in a form that encodes to the same bytes", () => {
  const digits = "123e4567e89b12d3a456426614174000";
  for (const text of [digits.toUpperCase(), "123e4567-e89b-12d3-a456-426614174000"]) {
    assert.equal(encodeReference(text), digits);
  }
  for (const text of ["", "INV 70", "é".repeat(8)]) assert.equal(formatReference(encodeReference(text)), text);
  for (const reference of [digits, "a\tb", "é".repeat(9), Uint8Array.of(0xff), Uint8Array.of(0, 65)]) {
    const encoded = encodeReference(reference);
    assert.deepEqual([formatReference(encoded), encodeReference(encoded)], [encoded, encoded]);
  }
});

test("the text of a public key needs its prefix and checksum, and no error quotes it", async () => {
  assert.equal(formatPublicKey(new Uint8Array(32)), `plpub-${"0".repeat(64)}-190a55ad`);
  const signer = createSigner(Buffer.alloc(32, 1));
  const text = formatPublicKey(signer.publicKey);
  for (const form of [text, text.toUpperCase()]) assert.deepEqual(parsePublicKey(form), signer.publicKey);
  const digits = text.split("-")[1] ?? assert.fail();
  const wallet = new Client({ genesis, urls: ["http://127.0.0.1:1"] }).createWallet({ account: 0, signer });
  for (const newKey of [digits, `plpub-${digits}`, `plpub-${digits}-00000000`, `${text}\n`]) {
    const isExpected = (error: LedgerError) =>
      error.code === "key_invalid" && !error.message.includes(digits.slice(0, 16));
    await assert.rejects(wallet.rotateKey({ idempotencyKey: "a", newKey }), isExpected);
  }
});

test("an ownerKey or newKey that is not a point of prime order is refused before any connection", async (context) => {
  const url = await startMockProducer(context, () => assert.fail("unexpected request"));
  const client = new Client({ genesis, urls: [url], timeoutMs: 1000 });
  const signer = createSigner(Buffer.alloc(32, 1));
  const wallet = client.createWallet({ account: 0, signer });
  const { BASE: basePoint, ZERO: identityPoint } = ed25519.Point;
  const torsionPoints = ED25519_TORSION_SUBGROUP.map((encoding) => ed25519.Point.fromHex(encoding));
  const mixedPoints = torsionPoints
    .filter((point) => !point.equals(identityPoint))
    .map((point) => point.add(basePoint));
  const offCurveKey = Buffer.from("02".padEnd(64, "0"), "hex");
  const nonCanonicalKey = Buffer.alloc(32, 0xff);
  const expectedError = { name: "LedgerError", code: "key_invalid" };
  for (const key of [
    ...[...torsionPoints, ...mixedPoints].map((point) => point.toBytes()),
    offCurveKey,
    nonCanonicalKey,
  ]) {
    await assert.rejects(wallet.openAccount({ idempotencyKey: "a", ownerKey: key, currency: "USD" }), expectedError);
    await assert.rejects(wallet.rotateKey({ idempotencyKey: "b", newKey: key }), expectedError);
  }
});

test("an unknown account is reported once two producers say so, and other retryable answers are retried", async (context) => {
  const codes = ["not_ready", "not_ready", "unknown_account", "unknown_account"];
  const respond = addRegistry(() => ({ status: 404, code: codes.shift(), detail: "", retryable: true }));
  const urls = [await startMockProducer(context, respond), await startMockProducer(context, respond)];
  await assert.rejects(new Client({ genesis, urls }).getAccount(1), { code: "unknown_account" });
  assert.deepEqual(codes, []);
});

test("invalid client options are refused before any connection", () => {
  const cases: Partial<ClientOptions>[] = [
    { urls: [] },
    { urls: ["127.0.0.1:1"] },
    { urls: ["http://producer.invalid"] },
    { urls: ["http://127.0.0.1.invalid"] },
    { token: "first\r\nsecond" },
    { timeoutMs: Infinity },
    { checkpoint: "3" },
    { timeout: 5 } as never,
    { token: 5 } as never,
  ];
  for (const options of cases) {
    assert.throws(() => new Client({ genesis, urls: ["http://127.0.0.1:1"], ...options }), { code: "option_invalid" });
  }
});

test("a malformed genesis or receipt names the path of the error", async () => {
  assert.throws(() => new Verifier({ genesis: "{" }), /genesis is not JSON/);
  assert.throws(() => new Verifier({ genesis: { ...genesis, format_version: 2 } }), /genesis.format_version/);
  assert.throws(() => new Verifier({ genesis: { ...genesis, timestamp_ms: 2 ** 60 } }), /genesis.timestamp_ms/);
  const receipt = { ...vectors.receipts[0]?.receipt, comment: "" };
  await assert.rejects(new Verifier({ genesis }).verifyReceipt(receipt), /receipt.comment is not a known field/);
});

test("a key file must be private and well formed", async (context) => {
  const directory = createTemporaryDirectory();
  context.after(() => {
    rmSync(directory, { recursive: true });
  });
  const path = join(directory, "wallet.key");
  writeFileSync(path, `${"07".repeat(32)}\n`, { mode: 0o600 });
  assert.deepEqual((await readKeyFile(path)).publicKey, createSigner(Buffer.alloc(32, 7)).publicKey);
  writeFileSync(path, "07");
  await assert.rejects(readKeyFile(path), /64 hexadecimal digits/);
  chmodSync(path, 0o640);
  await assert.rejects(readKeyFile(path), /accessible to other users/);
});

test("a key file may have the mode 0440 only with the owner root", () => {
  const modes = [0o600, 0o400, 0o440, 0o640, 0o444];
  const listAccepted = (uid: number) => modes.filter((mode) => isKeyFileProtected({ mode: 0o100000 | mode, uid }));
  assert.deepEqual([listAccepted(0), listAccepted(1000)], [modes.slice(0, 3), modes.slice(0, 2)]);
});

test("a query times out with its last failure if no producer responds", async (context) => {
  const url = await startMockProducer(context, () => new Promise(() => undefined));
  const client = new Client({ genesis, urls: [url], timeoutMs: 50, attemptTimeoutMs: 20 });
  await assert.rejects(client.getAccount(1), { code: "timeout", message: /no response within 20 ms/ });
  client.close();
  await assert.rejects(client.getAccount(1), { code: "client_closed" });
});
