// The live part of the page: pipeline, metrics and latest blocks.

import { fetchJson } from "./api.js";
import { createCode, createElement, createLink, createTable, getElement, replaceChangedContent } from "./dom.js";
import { formatCount, formatDuration, formatTime } from "./format.js";

/** @typedef {any} Status The response of /v1/status. */
/** @typedef {{state: string, summary: string, findings: {message: string}[]}} Diagnosis */

const pollIntervalMs = 1000;
const sampleCountMax = 60;
const latestBlockCount = 5;
/** Finality counts as delayed this long after the next block of an idle ledger was due. */
const delayMarginMs = 2000;

const stages = [
  { title: "Executed", field: "executed_height", meaning: "Balances applied" },
  { title: "Available", field: "available_height", meaning: "Data stored by enough holders" },
  { title: "Proven", field: "proven_height", meaning: "Validity proof complete" },
  { title: "Final", field: "finalized_height", meaning: "Signed by over two-thirds of stake" },
];

/** @type {{title: string, getValue: (status: Status) => number, describe: (value: number, status: Status) => string[]}[]} */
const metrics = [
  {
    title: "Throughput",
    getValue: (status) => status.finalized_per_second,
    describe: (value) => [`${formatCount(value)}/s`, "Final outcomes, last 10\u00a0s"],
  },
  {
    title: "Latency, p99",
    getValue: (status) => status.finality_latency_p99_ms,
    describe: (value, status) =>
      value === 0
        ? ["–", "No recent sample"]
        : [formatDuration(value), `Block to final; median ${formatDuration(status.finality_latency_p50_ms)}`],
  },
  {
    title: "Backlog",
    getValue: (status) => status.unordered_transfers + status.unfinalized_transfers,
    describe: (value, status) => [formatCount(value), `Not final; ${formatCount(status.unproven_transfers)} unproven`],
  },
  {
    title: "Stake online",
    getValue: (status) => status.stake_online / status.stake_total,
    describe: (value, status) => {
      if (status.ballots_total === 0) return ["–", "No ballot yet"];
      return [`${Math.floor(1000 * value) / 10}%`, "Answered recent ballots"];
    },
  },
];

/** A replica sees no block before its release, and neither the backlog nor the ballots. */
const replicaStages = [
  { title: "Released", field: "released_height", meaning: "Final at the holders" },
  { title: "Final", field: "finalized_height", meaning: "Verified by this replica" },
];
const replicaMetrics = metrics.slice(0, 2);

/** @type {Status[]} */
const samples = [];

export async function runDashboard() {
  if (!document.hidden) await updateDashboard();
  setTimeout(runDashboard, pollIntervalMs);
}

async function updateDashboard() {
  const status = await fetchJson("v1/status").catch(() => undefined);
  const isReplica = status?.role === "replica";
  const diagnosis =
    isReplica || status === undefined ? undefined : await fetchJson("v1/diagnosis").catch(() => undefined);
  const [className, health] = describeHealth(status, diagnosis);
  getElement("health").className = className;
  replaceChangedContent(getElement("health"), new Text(health));
  showDiagnosis(diagnosis, className);
  for (const id of ["dashboard", "node"]) getElement(id).classList.toggle("stale", status === undefined);
  const updatesBlocks = status?.serving && !getElement("blocks").hidden;
  if (!updatesBlocks) markBlocksStale();
  if (status === undefined) return;

  if (samples.push(status) > sampleCountMax) samples.shift();
  const parts = [status.node, `chain ${status.chain_id.slice(0, 8)}`];
  if (!isReplica) parts.push(`leader ${status.leader ?? "none"}`);
  getElement("node").textContent = parts.join(" · ");
  getElement("validators").hidden = isReplica;
  const [shownStages, shownMetrics] = isReplica ? [replicaStages, replicaMetrics] : [stages, metrics];
  getElement("pipeline").replaceChildren(...shownStages.map((stage) => createStage(stage, status)));
  getElement("metrics").replaceChildren(...shownMetrics.map((metric) => createMetric(metric, status)));
  if (updatesBlocks) await updateLatestBlocks(status.finalized_height);
}

/**
 * @param {Status | undefined} status
 * @param {Diagnosis | undefined} diagnosis
 */
function describeHealth(status, diagnosis) {
  if (status === undefined) return ["error", "Producer unreachable"];
  if (status.role === "replica") return status.serving ? ["good", "Current"] : ["warning", "Replica not ready"];
  if (diagnosis?.state === "stalled") return ["error", "Finality stalled"];
  if (!status.serving || diagnosis === undefined) return ["warning", "Producer not ready"];
  if (diagnosis.state !== "healthy") return ["warning", "Degraded"];
  const isDelayed = status.finalized_height_age_ms > status.idle_block_interval_ms + delayMarginMs;
  return isDelayed ? ["warning", "Finality delayed"] : ["good", "Live"];
}

/**
 * @param {Diagnosis | undefined} diagnosis
 * @param {string} className
 */
function showDiagnosis(diagnosis, className) {
  const { summary = "", findings = [] } = diagnosis ?? {};
  const items = findings.map(({ message }) => createElement("li", "", message));
  const section = getElement("diagnosis");
  section.hidden = findings.length === 0;
  section.className = `card ${className}`;
  replaceChangedContent(
    section,
    createElement("div", "", createElement("h2", "", summary), createElement("ul", "", ...items)),
  );
}

/**
 * @param {(typeof stages)[number]} stage
 * @param {Status} status
 */
function createStage({ title, field, meaning }, status) {
  const leadCount = status[field] - status.finalized_height;
  const lead = leadCount > 0 ? [" ", createElement("span", "note", `+${formatCount(leadCount)}`)] : [];
  const height = createElement("p", "", createElement("span", "value", formatCount(status[field])), ...lead);
  return createElement(
    "li",
    "",
    createElement("h3", "", `${title} height`),
    height,
    createElement("p", "note", meaning),
  );
}

/**
 * @param {(typeof metrics)[number]} metric
 * @param {Status} status
 */
function createMetric({ title, getValue, describe }, status) {
  const [value, note] = describe(getValue(status), status);
  const texts = [createElement("h3", "", title), createElement("p", "value", value), createElement("p", "note", note)];
  return createElement("div", "card", ...texts, createChart(samples.map(getValue)));
}

/** @param {number[]} values Drawn from zero to their maximum, with the latest at the right edge. */
function createChart(values) {
  const valueMax = Math.max(...values) || 1;
  const firstX = sampleCountMax - values.length;
  const points = values.map((value, index) => `${firstX + index},${1 - value / valueMax}`).join(" ");
  const chart = createShape("svg", {
    viewBox: `0 0 ${sampleCountMax - 1} 1`,
    preserveAspectRatio: "none",
    "aria-hidden": "true",
  });
  chart.append(
    createShape("polygon", { points: `${firstX},1 ${points} ${sampleCountMax - 1},1` }),
    createShape("polyline", { points }),
  );
  return chart;
}

/**
 * @param {string} tagName
 * @param {Record<string, string>} attributes
 */
function createShape(tagName, attributes) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  return shape;
}

function markBlocksStale() {
  getElement("blocks").classList.add("stale");
  getElement("blocks").querySelector("h2")?.replaceChildren("Final blocks, not up to date");
}

/** @param {number} finalizedHeight */
async function updateLatestBlocks(finalizedHeight) {
  const heights = Array.from(
    { length: Math.min(latestBlockCount, finalizedHeight) },
    (_, index) => finalizedHeight - index,
  );
  const blocks = await Promise.all(heights.map((height) => fetchJson(`v1/blocks/${height}`))).catch(() => undefined);
  if (blocks === undefined) {
    markBlocksStale();
    return;
  }
  const section = getElement("blocks");
  // Replacing a link while its button is pressed would lose the click.
  if (section.querySelector("a:active") !== null) return;
  const focusedIndex = [...section.querySelectorAll("a")].findIndex((link) => link === document.activeElement);
  const table = createTable(blocks, [
    { title: "Height", render: (block) => createLink(formatCount(block.height), "block", block.height) },
    { title: "Outcomes", isNumber: true, render: (block) => formatCount(block.outcome_count) },
    { title: "Time", render: (block) => formatTime(block.timestamp_ms) },
    { title: "State root", render: (block) => createCode(`${block.state_root.slice(0, 32)}…`) },
  ]);
  section.classList.remove("stale");
  section.replaceChildren(createElement("h2", "", "Latest final blocks"), table);
  section.querySelectorAll("a")[focusedIndex]?.focus({ preventScroll: true });
}
