export class ApiError extends Error {
  /**
   * @param {string} message
   * @param {number} status
   * @param {string} code
   * @param {boolean} isRetryable
   */
  constructor(message, status, code, isRetryable) {
    super(message);
    this.status = status;
    this.code = code;
    this.isRetryable = isRetryable;
  }
}

/** A look-up yields this if its result can still change. */
export const refreshRequest = Symbol("refresh");

const quotaRetryIntervalMs = 250;
const quotaTimeoutMs = 60_000;

let token = "";
let lookupController = new AbortController();

/** Fails the unfinished calls of `fetchPaymentData`, so that a replaced look-up stops using the token's quota. */
export function abortLookups() {
  lookupController.abort();
  lookupController = new AbortController();
}

/** @param {string} value */
export function setToken(value) {
  if (!window.isSecureContext) throw new Error("Open this page with https:// before you enter a token.");
  if (!/^[!-~]+$/.test(value)) throw new Error("A token is one word of printable ASCII characters.");
  token = value;
}

/**
 * @param {string} path Relative to the page.
 * @param {HeadersInit} headers
 * @returns {Promise<any>}
 */
export async function fetchJson(path, headers = {}) {
  const response = await fetch(path, { headers, cache: "no-store", signal: AbortSignal.timeout(5000) }).catch(() => {
    throw new ApiError("The producer did not respond.", 0, "no_response", true);
  });
  const json = await response.json();
  if (!response.ok)
    throw new ApiError(
      `${json.title}: ${json.detail}`,
      response.status,
      json.code,
      json.retryable && response.status !== 410,
    );
  return json;
}

/**
 * Retries after `quota_exceeded` for up to `quotaTimeoutMs`, because one look-up can cost more than the quota's burst.
 *
 * @param {string} path
 * @param {Record<string, string>} query
 */
export async function fetchPaymentData(path, query = {}) {
  const { signal } = lookupController;
  const url = `${path}?${new URLSearchParams(query)}`;
  const deadlineMs = performance.now() + quotaTimeoutMs;
  for (;;) {
    try {
      const json = await fetchJson(url, token === "" ? {} : { Authorization: `Bearer ${token}` });
      signal.throwIfAborted();
      return json;
    } catch (error) {
      if (!(error instanceof ApiError && error.code === "quota_exceeded") || performance.now() >= deadlineMs)
        throw error;
    }
    await new Promise((resolve) => setTimeout(resolve, quotaRetryIntervalMs));
    signal.throwIfAborted();
  }
}
