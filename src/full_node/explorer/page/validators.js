// The validators, as this producer has seen them.

import { fetchJson, refreshRequest } from "./api.js";
import { createElement, createFieldList, createLink, createTable } from "./dom.js";
import { formatCount, formatTime, parseUint64 } from "./format.js";

const pageRowCount = 100;

/** @param {number} ratio */
function formatPercent(ratio) {
  return `${Math.floor(1000 * ratio) / 10}%`;
}

/** @param {any[]} validators */
function sumStakes(validators) {
  return validators.reduce((sum, validator) => sum + Number(validator.stake), 0);
}

/** @param {any} validator Without `is_online`, the producer has just started, and knows only earlier absences. */
function isOffline(validator) {
  return !(validator.is_online ?? validator.absent_ms === 0);
}

/** @param {any} validator */
function createStatus(validator) {
  if (validator.is_online === null) return "Unknown";
  return validator.is_online ? createElement("span", "good", "Online") : createElement("span", "error", "Offline");
}

/** Lists the offline ones first, and of those the longest absent. */
export async function* lookUpValidators(pageText = "1") {
  const page = Math.max(1, Number(parseUint64(pageText, "page")));
  /** @type {{epoch: number, release: string, validators: any[]}} */
  const { epoch, release, validators } = await fetchJson("v1/members");
  const { serving } = await fetchJson("v1/status");
  const readiness = [...new Set(validators.flatMap((validator) => validator.ready_releases))].map((next) => {
    const ready = validators.filter((validator) => validator.ready_releases.includes(next) && !isOffline(validator));
    return [`Ready for ${next}`, `${formatPercent(sumStakes(ready) / sumStakes(validators))} of the stake`];
  });
  yield refreshRequest;
  yield createElement("h2", "", "Validators");
  if (!serving) yield createElement("p", "warning", "This producer is not ready, so the table may be out of date.");
  yield createFieldList({
    Epoch: formatCount(epoch),
    Release: release,
    ...Object.fromEntries(readiness),
  });
  validators.sort(
    (first, second) => Number(isOffline(second)) - Number(isOffline(first)) || second.absent_ms - first.absent_ms,
  );
  yield createTable(validators.slice((page - 1) * pageRowCount, page * pageRowCount), [
    { title: "Name", render: (row) => row.name },
    { title: "Status", render: createStatus },
    {
      title: "Stake",
      isNumber: true,
      render: (row) => formatCount(BigInt(row.stake)),
    },
    { title: "Version", render: (row) => row.version ?? "–" },
    {
      title: "Ready for",
      render: (row) => row.ready_releases.join(", ") || "–",
    },
    {
      title: "Last vote",
      render: (row) => (row.last_vote_time_ms === null ? "–" : formatTime(row.last_vote_time_ms)),
    },
    {
      title: "Participation",
      isNumber: true,
      render: (row) => (row.participation === null ? "–" : formatPercent(row.participation)),
    },
  ]);
  yield createElement(
    "p",
    "note",
    "Participation covers about the last day, and only time in which blocks became final.",
  );
  if (page * pageRowCount < validators.length)
    yield createElement("p", "", createLink("Next page", "validators", page + 1));
}
