// The validators, as this producer has seen them.

import { fetchJson } from "./api.js";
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

/** Lists the longest absent first. */
export async function* lookUpValidators(pageText = "1") {
  const page = Math.max(1, Number(parseUint64(pageText, "page")));
  /** @type {{epoch: number, release: string, validators: any[]}} */
  const { epoch, release, validators } = await fetchJson("v1/members");
  const readiness = [...new Set(validators.flatMap((validator) => validator.ready_releases))].map((next) => {
    const ready = validators.filter((validator) => validator.ready_releases.includes(next));
    return [`Ready for ${next}`, `${formatPercent(sumStakes(ready) / sumStakes(validators))} of the stake`];
  });
  yield createElement("h2", "", "Validators");
  yield createFieldList({
    Epoch: formatCount(epoch),
    Release: release,
    ...Object.fromEntries(readiness),
  });
  validators.sort((first, second) => second.absent_ms - first.absent_ms);
  yield createTable(validators.slice((page - 1) * pageRowCount, page * pageRowCount), [
    { title: "Name", render: (row) => row.name },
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
  if (page * pageRowCount < validators.length)
    yield createElement("p", "", createLink("Next page", "validators", page + 1));
}
