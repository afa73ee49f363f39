// Reads statements and the outcome stream, each page from a random holder, and probes the tokens.
import type { OutcomePage, Statement, StatementRange, Transaction, TransactionResponse } from "../format/api.js";
import { SCOPED_ACCOUNT_ID } from "../history.js";
import type { Random } from "../support/random.js";
import { sleep } from "../support/time.js";
import type { Endpoint, RecordingClient, StreamRequest } from "./recording-client.js";

const PAGE_COUNT_MAX = 6;
const CURSOR_COUNT_MAX = 60;
const STREAM_INTERVAL_MS = 250;

function drawRange(client: RecordingClient, random: Random): StatementRange {
  const from_height = random.drawInteger(1, Math.max(1, client.finalizedHeight));
  const to_height = random.drawInteger(from_height, Math.max(1, client.finalizedHeight));
  const fromMs = Date.now() - random.drawInteger(3000, 20_000);
  const [from_time, to_time] = [fromMs, fromMs + random.drawInteger(0, 8000)].map((ms) => new Date(ms).toISOString());
  return random.drawElement([{}, { from_height }, { from_height, to_height }, { from_time, to_time }]);
}

export async function readStatement(client: RecordingClient, accountId: number, random: Random): Promise<void> {
  const range = drawRange(client, random);
  const position = { cursor: undefined as string | undefined, earlier_entry_count: 0 };
  for (let attempt = 0; attempt < PAGE_COUNT_MAX; attempt++) {
    const request = { type: "statement" as const, account_id: accountId, range, ...position };
    const { status, body } = await client.fetchStatement(
      random.drawElement(client.holders),
      request,
      random.drawInteger(1, 30),
    );
    if (status !== 200) continue;
    const { next_cursor, entries } = body as Statement;
    if (!next_cursor) return;
    position.cursor = next_cursor;
    position.earlier_entry_count += entries.length;
  }
}

function createStreamRequest(height: number, accountId?: number): StreamRequest {
  return { type: "stream", cursor: `${Math.max(1, height)}-0`, is_new: true, account_id: accountId };
}

/** Returns the request for the next page. After an error it is `request` again, unless a restore has invalidated it. */
async function readStreamPage(client: RecordingClient, request: StreamRequest, random: Random): Promise<StreamRequest> {
  const { status, body } = await client.fetchStream(
    random.drawElement(client.holders),
    { ...request, receipts: random.drawBoolean(20) },
    random.drawInteger(1, 80),
  );
  const { last_common_height: commonHeight } = body as TransactionResponse;
  if (commonHeight !== undefined) return createStreamRequest(commonHeight + 1, request.account_id);
  if (status !== 200) return request;
  const { next_cursor, resume_cursor = next_cursor } = body as OutcomePage;
  return { ...request, cursor: random.drawElement([next_cursor, resume_cursor]), is_new: false };
}

/** Follows the outcomes of one account from `firstHeight` on, until `signal` is aborted. */
export async function followStream(
  client: RecordingClient,
  accountId: number,
  firstHeight: number,
  random: Random,
  signal: AbortSignal,
): Promise<void> {
  for (let request = createStreamRequest(firstHeight, accountId); !signal.aborted;) {
    request = await readStreamPage(client, request, random);
    await sleep(STREAM_INTERVAL_MS);
  }
}

/** The whole stream is too large to record, so this reads a few pages from a recent or a random height. */
export async function sampleStream(client: RecordingClient, random: Random): Promise<void> {
  const height = random.drawBoolean(50) ? client.finalizedHeight : random.drawInteger(0, client.finalizedHeight);
  let request = createStreamRequest(height);
  for (let page = 0; page < PAGE_COUNT_MAX / 2; page++) request = await readStreamPage(client, request, random);
}

/** Continues the streams of the chain before a restore on the restored one. */
export async function retryCursors(client: RecordingClient, requests: StreamRequest[], random: Random): Promise<void> {
  await Promise.all(
    random.drawSample(requests, CURSOR_COUNT_MAX).map((request) => readStreamPage(client, request, random)),
  );
}

/** Asks for the data of `transaction` and its sender with a token that does not cover them, a wrong one, or none. */
export async function probeAccess(
  client: RecordingClient,
  holder: Endpoint,
  transaction: Transaction,
  random: Random,
): Promise<void> {
  const { credentials } = holder;
  if (!credentials) return;
  const { token, scopedToken } = credentials;
  const { sender, nonce = "0" } = transaction;
  const height = Math.max(1, client.finalizedHeight - 20);
  const listAccountRequests = (id: number): [string, unknown?][] => [
    [`accounts/${id}`],
    [`accounts/${id}/statement?limit=5&from_height=${height}`],
    [`outcomes?account=${id}&receipts=true&limit=5&from_height=${height}`],
    [`accounts/${id}/payment?key=invoice-1&proof=true`],
  ];
  const wrongToken = token.slice(0, -1) + (token.endsWith("0") ? "1" : "0");
  const [credential, probeToken] = random.drawElement<[string, string | undefined]>([
    ["none", undefined],
    ["wrong", wrongToken],
    ...(scopedToken ? Array.from({ length: 4 }, (): [string, string] => ["scoped", scopedToken]) : []),
  ]);
  const is_permitted = credential === "scoped" && random.drawBoolean(25);
  const forbiddenRequests: [string, unknown?][] = [
    ...listAccountRequests(sender),
    ["accounts/4000000000"],
    [`outcomes?limit=5&cursor=${height}-0`],
    [`blocks/${height}/outcomes?limit=5`],
    [`transactions/${sender}/${nonce}`],
    [
      "transactions/status",
      {
        transactions: [
          { sender: SCOPED_ACCOUNT_ID, nonce },
          { sender, nonce },
        ],
      },
    ],
    [
      "payments/status",
      { payments: [SCOPED_ACCOUNT_ID, sender].map((account_id) => ({ account_id, key: "invoice-1" })) },
    ],
    ["transactions?timeout_ms=2000", transaction],
  ];
  const [path, body] = random.drawElement(is_permitted ? listAccountRequests(SCOPED_ACCOUNT_ID) : forbiddenRequests);
  const endpoint = { ...holder, credentials: { ...credentials, token: probeToken ?? "" } };
  await client.send(endpoint, { type: "probe", credential, path, is_permitted }, path, body);
}
