export class ApiError extends Error {
  /**
   * @param {string} message
   * @param {number} status
   */
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

let token = "";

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
    throw new Error("The producer did not respond.");
  });
  const json = await response.json();
  if (!response.ok) throw new ApiError(`${json.title}: ${json.detail}`, response.status);
  return json;
}

/**
 * @param {string} path
 * @param {Record<string, string>} query
 */
export function fetchPaymentData(path, query = {}) {
  return fetchJson(`${path}?${new URLSearchParams(query)}`, token === "" ? {} : { Authorization: `Bearer ${token}` });
}
