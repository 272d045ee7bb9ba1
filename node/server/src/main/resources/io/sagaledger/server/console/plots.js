/** @file The throughput, latency and in-flight panels. */

/** @import {Metric, Sample} from "./history.js" */
import { createChart } from "./chart.js";
import { createElement, getElement } from "./dom.js";
import { formatInteger, UNKNOWN_VALUE } from "./format.js";

/** @type {{title: string, unit: string, series: [Metric, string][]}[]} */
const PLOTS = [
  {
    title: "Throughput",
    unit: "transfers/s, all sites",
    series: [
      ["completed", "completed"],
      ["compensated", "compensated"],
    ],
  },
  {
    title: "Latency",
    unit: "ms to the terminal state, without groups and wait=accepted",
    series: [
      ["p50", "p50"],
      ["p99", "p99"],
    ],
  },
  {
    title: "In flight",
    unit: "sagas",
    series: [
      ["inFlight", "total"],
      ["approving", "approving"],
      ["held", "held"],
    ],
  },
];

/**
 * @param {Sample[]} samples
 * @param {number[]} takeoverTimesMillis
 */
export function renderPlots(samples, takeoverTimesMillis) {
  const newest = samples.at(-1);
  const panels = PLOTS.map(({ title, unit, series }) =>
    createElement(
      "article.panel",
      createElement("header", createElement("h2", title), createElement("span.muted", unit)),
      createElement(
        "div.legend",
        ...series.map(([metric, label], index) => createLegendItem(index, label, formatMetric(newest, metric))),
      ),
      createElement(
        "div.chart",
        newest === undefined
          ? ""
          : createChart(
              samples,
              series.map(([metric]) => metric),
              takeoverTimesMillis,
            ),
      ),
    ),
  );
  getElement("plots").replaceChildren(...panels);
}

/**
 * @param {Sample | undefined} sample
 * @param {Metric} metric
 */
function formatMetric(sample, metric) {
  const value = sample?.[metric] ?? null;
  return value === null ? UNKNOWN_VALUE : (sample?.labels?.[metric] ?? formatInteger(value));
}

/**
 * @param {number} seriesIndex
 * @param {string} label
 * @param {string} value
 */
function createLegendItem(seriesIndex, label, value) {
  return createElement("span.muted", createElement(`strong.series-${seriesIndex}`, value), ` ${label}`);
}
