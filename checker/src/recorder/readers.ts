// Reads statements and the outcome stream, each page from a random holder, and probes the tokens.
import type { OutcomePage, Statement, StatementRange, Transaction } from "../format/api.js";
import { SCOPED_ACCOUNT_ID } from "../history.js";
import type { Random } from "../support/random.js";
import { sleep } from "../support/time.js";
import type { Endpoint, RecordingClient } from "./recording-client.js";

const PAGE_COUNT_MAX = 6;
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

/** Returns the cursor of the next page, which is `cursor` again after an error. */
async function readStreamPage(
  client: RecordingClient,
  cursor: string,
  accountId: number | undefined,
  random: Random,
): Promise<string> {
  const request = { type: "stream" as const, cursor, account_id: accountId, receipts: random.drawBoolean(20) };
  const { status, body } = await client.fetchStream(
    random.drawElement(client.holders),
    request,
    random.drawInteger(1, 80),
  );
  return status === 200 ? (body as OutcomePage).next_cursor : cursor;
}

/** Follows the outcomes of one account from `firstHeight` on, until `signal` is aborted. */
export async function followStream(
  client: RecordingClient,
  accountId: number,
  firstHeight: number,
  random: Random,
  signal: AbortSignal,
): Promise<void> {
  for (let cursor = `${firstHeight}-0`; !signal.aborted;) {
    cursor = await readStreamPage(client, cursor, accountId, random);
    await sleep(STREAM_INTERVAL_MS);
  }
}

/** The whole stream is too large to record, so this reads a few pages from a recent or a random height. */
export async function sampleStream(client: RecordingClient, random: Random): Promise<void> {
  const height = random.drawBoolean(50) ? client.finalizedHeight : random.drawInteger(0, client.finalizedHeight);
  let cursor = `${Math.max(1, height)}-0`;
  for (let page = 0; page < PAGE_COUNT_MAX / 2; page++)
    cursor = await readStreamPage(client, cursor, undefined, random);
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
    [`outcomes?account=${id}&receipts=true&limit=5&cursor=${height}-0`],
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
    ["transactions?timeout_ms=2000", transaction],
  ];
  const [path, body] = random.drawElement(is_permitted ? listAccountRequests(SCOPED_ACCOUNT_ID) : forbiddenRequests);
  const endpoint = { ...holder, credentials: { ...credentials, token: probeToken ?? "" } };
  await client.send(endpoint, { type: "probe", credential, path, is_permitted }, path, body);
}
