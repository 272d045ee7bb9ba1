/** @file The participants' availability, answer times and outcomes. */

/** @import {Participant, ParticipantList} from "./api.js" */
import { fetchJson } from "./api.js";
import { createBadge, createElement, createTable, getElement, getInput } from "./dom.js";
import { formatError, formatInteger, UNKNOWN_VALUE } from "./format.js";

const WINDOW_MILLIS = 60_000;
const MAX_ROW_COUNT = 50;
const OUTCOME_FIELDS = ["credited", "declined", "expired", "offline", "canceled"];
const FAULT_STATES = ["unreachable", "failing"];
const HEADINGS = [
  "Name",
  "State",
  "Delivery",
  "Requests",
  "Answer time",
  "Verdict time",
  "Credited",
  "Declined",
  "Expired",
  "Offline",
  "Canceled",
];

/** @typedef {{timeMillis: number, nodes: string, totalsByName: Map<string, Record<string, number>>}} Sample */

/** @type {Sample[]} Oldest first. All sum the counters of the same processes. */
let samples = [];
/** @type {Participant[] | null} Null before the first response, and while the panel shows an error. */
let participants = null;

export async function refreshParticipants() {
  try {
    /** @type {ParticipantList} */
    const list = await fetchJson("/console/participants");
    if (!list.has_quorum) {
      throw new Error("This node has no quorum, so the participants' states are unknown.");
    }
    const timeMillis = Date.now();
    const totalsByName = new Map(list.participants.map(({ name, totals }) => [name, totals]));
    const sample = { timeMillis, nodes: list.nodes.join(), totalsByName };
    const previous = samples.at(-1);
    const earlier = previous !== undefined && continuesSample(sample, previous) ? samples : [];
    samples = [...earlier.filter((old) => timeMillis - old.timeMillis <= WINDOW_MILLIS), sample];
    participants = list.participants;
    renderParticipants();
  } catch (error) {
    participants = null;
    getElement("participants").replaceChildren(createElement("p.error", formatError(error)));
  }
}

/**
 * Returns false if a node has joined, left or restarted between the samples.
 * @param {Sample} sample
 * @param {Sample} previous
 */
function continuesSample(sample, previous) {
  return (
    sample.nodes === previous.nodes &&
    [...previous.totalsByName].every(([name, totals]) =>
      Object.entries(totals).every(([field, total]) => (sample.totalsByName.get(name)?.[field] ?? 0) >= total),
    )
  );
}

export function renderParticipants() {
  if (participants === null) {
    return;
  }
  const filter = getInput("participant-filter").value.trim().toLowerCase();
  const matches = participants
    .filter(({ name }) => name.toLowerCase().includes(filter))
    .sort(
      (first, second) =>
        Number(first.state === "available") - Number(second.state === "available") ||
        computeIncrease(second, "requests") - computeIncrease(first, "requests"),
    );
  const availableCount = participants.filter(({ state }) => state === "available").length;
  const seconds = ((samples.at(-1)?.timeMillis ?? 0) - (samples[0]?.timeMillis ?? 0)) / 1000;
  getElement("participants").replaceChildren(
    createElement(
      "p.muted",
      `${formatInteger(availableCount)} of ${formatInteger(participants.length)} are available. ` +
        `The figures cover the last ${formatInteger(seconds)} s.` +
        (matches.length > MAX_ROW_COUNT ? ` Showing ${MAX_ROW_COUNT} of ${formatInteger(matches.length)}.` : ""),
    ),
    createTable(HEADINGS, matches.slice(0, MAX_ROW_COUNT).map(createRow)),
  );
}

/** @param {Participant} participant */
function createRow(participant) {
  const { name, state, delivery, streams } = participant;

  return [
    name,
    createBadge(state === "available" ? "success" : FAULT_STATES.includes(state) ? "error" : "warning", state),
    delivery === "pull" ? `pull, ${streams} ${streams === 1 ? "stream" : "streams"}` : delivery,
    formatInteger(computeIncrease(participant, "requests")),
    formatMeanTime(participant, "answer_ms", "requests"),
    formatMeanTime(participant, "verdict_ms", "verdicts"),
    ...OUTCOME_FIELDS.map((field) => formatInteger(computeIncrease(participant, field))),
  ];
}

/**
 * @param {Participant} participant
 * @param {string} sumField
 * @param {string} countField
 */
function formatMeanTime(participant, sumField, countField) {
  const count = computeIncrease(participant, countField);
  return count === 0 ? UNKNOWN_VALUE : `${formatInteger(computeIncrease(participant, sumField) / count)} ms`;
}

/**
 * @param {Participant} participant
 * @param {string} field
 */
function computeIncrease({ name, totals }, field) {
  return (totals[field] ?? 0) - (samples[0]?.totalsByName.get(name)?.[field] ?? 0);
}
