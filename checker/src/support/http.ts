import { Agent, request } from "node:http";
import * as https from "node:https";
import { json } from "node:stream/consumers";
import { createSecureContext } from "node:tls";

/** `status` is 0 if no JSON response arrived, and `body` then describes the error. */
export interface HttpResponse {
  status: number;
  body: unknown;
}

// Idle connections are closed before the server's 30 s timeout.
const AGENT_OPTIONS = { keepAlive: true, timeout: 10_000 };
const plainAgent = new Agent(AGENT_OPTIONS);
const tlsAgentsByCa = new Map<string | undefined, https.Agent>();

/** Each timeout costs a new connection, so all share one TLS context, which is slow to create. */
function getTlsAgent(ca: string | undefined): https.Agent {
  const agent =
    tlsAgentsByCa.get(ca) ?? new https.Agent({ ...AGENT_OPTIONS, secureContext: createSecureContext({ ca }) });
  tlsAgentsByCa.set(ca, agent);
  return agent;
}

/** An API token, and the certificates to trust instead of the system's. */
export interface Credentials {
  /** An empty one is not sent. */
  token: string;
  /** A token for the account SCOPED_ACCOUNT_ID alone. */
  scopedToken?: string | undefined;
  ca: string | undefined;
}

/** Sends a GET, or a POST if there is a `body`. With `credentials` it uses TLS, whatever the scheme. It never rejects. */
export function sendHttpRequest(
  url: string,
  timeoutMs: number,
  body?: unknown,
  credentials?: Credentials,
): Promise<HttpResponse> {
  return new Promise((resolve) => {
    const resolveError = (error: unknown) => {
      resolve({ status: 0, body: String(error) });
    };
    const method = body === undefined ? "GET" : "POST";
    const authorization = credentials?.token ? { authorization: `Bearer ${credentials.token}` } : {};
    const headers = { "content-type": "application/json", ...authorization };
    const target = credentials ? url.replace(/^http:/, "https:") : url;
    const [send, agent] = target.startsWith("https:")
      ? [https.request, getTlsAgent(credentials?.ca)]
      : [request, plainAgent];
    const options = { agent, method, headers, signal: AbortSignal.timeout(timeoutMs) };
    const outgoing = send(target, options, (incoming) => {
      json(incoming).then((parsed) => {
        resolve({ status: incoming.statusCode ?? 0, body: parsed });
      }, resolveError);
    });
    outgoing.on("error", resolveError);
    outgoing.end(body === undefined ? undefined : JSON.stringify(body));
  });
}
