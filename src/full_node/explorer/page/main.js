// Routes "#/KIND/ARGUMENT/..." to a look-up. The token is never part of a URL.

import { abortLookups, ApiError, refreshRequest, setToken } from "./api.js";
import { runDashboard } from "./dashboard.js";
import { createElement, formatRoute, getElement, replaceChangedChildren } from "./dom.js";
import { lookUpAccount, lookUpBlock } from "./lookups.js";
import { lookUpEntry, lookUpPayment, lookUpPaymentId, lookUpTransfer } from "./transactions.js";
import { lookUpValidators } from "./validators.js";

const refreshIntervalMs = 1000;
const lookups = new Map(
  Object.entries({
    block: lookUpBlock,
    account: lookUpAccount,
    transfer: lookUpTransfer,
    payment: lookUpPayment,
    "payment-id": lookUpPaymentId,
    entry: lookUpEntry,
    validators: lookUpValidators,
  }),
);
const tokenForm = /** @type {HTMLFormElement} */ (getElement("token"));

/** @param {unknown} error */
function createErrorMessage(error) {
  if (error instanceof URIError) return createElement("p", "error", "This link is incomplete. Copy all of it.");
  return createElement("p", "error", error instanceof Error ? error.message : String(error));
}

/**
 * @param {string[]} route
 * @param {ParentNode} parent Receives the look-up's content, and its error.
 */
async function runLookup([kind, ...segments], parent) {
  let needsRefresh = false;
  try {
    const lookUp = lookups.get(kind);
    if (lookUp === undefined) throw new Error("This address names no block, account or payment.");
    for await (const part of lookUp(...segments.map(decodeURIComponent))) {
      if (part === refreshRequest) needsRefresh = true;
      else parent.append(/** @type {Node} */ (part));
    }
    return needsRefresh ? "provisional" : "complete";
  } catch (error) {
    parent.append(createErrorMessage(error));
    if (error instanceof ApiError && [401, 403].includes(error.status)) return "unauthorized";
    if (needsRefresh) return "provisional";
    return error instanceof ApiError && error.isRetryable ? "retryable" : "failed";
  }
}

async function renderRoute() {
  abortLookups();
  /** @type {number | undefined} */
  const scrollOffset = history.state?.scrollOffset;
  history.replaceState(null, "");
  const route = location.hash.split("/").slice(1);
  // A look-up that is still running keeps the replaced element, so its late results never appear.
  const result = /** @type {HTMLElement} */ (getElement("result").cloneNode());
  getElement("result").replaceWith(result);
  result.classList.remove("stale");
  result.hidden = !route[0];
  getElement("blocks").hidden = !result.hidden;
  tokenForm.hidden = true;
  if (result.hidden) return;

  result.ariaBusy = "true";
  let state = await runLookup(route, result);
  result.ariaBusy = "false";
  if (result.isConnected && scrollOffset !== undefined) scrollTo(0, scrollOffset);
  else if (result.isConnected)
    result.scrollIntoView({ block: result.offsetHeight > innerHeight ? "start" : "nearest" });
  if (state === "provisional" || state === "retryable")
    state = await refreshUntilComplete(route, result, state === "provisional");
  if (state === "unauthorized" && result.isConnected) {
    tokenForm.hidden = false;
    tokenForm.scrollIntoView({ block: "nearest" });
    tokenForm.token.focus();
  }
}

/**
 * @param {string[]} route
 * @param {HTMLElement} result
 * @param {boolean} hasContent False if `result` has only the error of a first try.
 */
async function refreshUntilComplete(route, result, hasContent) {
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, refreshIntervalMs));
    if (!result.isConnected) return "failed";
    if (document.hidden) continue;
    const content = document.createDocumentFragment();
    const state = await runLookup(route, content);
    // After an error, the previous content stays below it, marked as stale, so that a form keeps its input.
    result.querySelector(":scope > .refresh-error")?.remove();
    const isStale = hasContent && (state === "failed" || state === "retryable");
    hasContent ||= state === "provisional";
    result.classList.toggle("stale", isStale);
    if (isStale) {
      result.prepend(createElement("p", "error refresh-error", `Not up to date. ${content.lastChild?.textContent}`));
    } else {
      replaceChangedChildren(result, [...content.childNodes]);
    }
    if (state === "complete" || state === "unauthorized" || (state === "failed" && !hasContent)) return state;
  }
}

// The browser restores the offset before a look-up has its content, and so loses it.
document.addEventListener("click", (event) => {
  if (/** @type {Element} */ (event.target).closest("#result a")) history.replaceState({ scrollOffset: scrollY }, "");
});

// A form's name and values are its route.
document.addEventListener("submit", (event) => {
  event.preventDefault();
  const form = /** @type {HTMLFormElement} */ (event.target);
  if (!lookups.has(form.name)) return;
  const values = /** @type {string[]} */ ([...new FormData(form).values()]);
  // Spaces are part of a key.
  const route = formatRoute([
    form.name,
    ...values.map((value, index) => (form.name === "payment" && index === 1 ? value : value.trim())),
  ]);
  if (route === location.hash) void renderRoute();
  else location.hash = route;
});

tokenForm.addEventListener("submit", () => {
  try {
    const token = /** @type {string} */ (new FormData(tokenForm).get("token"));
    setToken(token.trim());
    tokenForm.reset();
    void renderRoute();
  } catch (error) {
    getElement("result").append(createErrorMessage(error));
  }
});

window.addEventListener("hashchange", () => void renderRoute());
void renderRoute();
void runDashboard();
