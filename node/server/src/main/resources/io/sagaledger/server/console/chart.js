/** @file Draws time series as SVG. */

/** @import {Metric, Sample} from "./history.js" */
import { formatCompactNumber } from "./format.js";
import { WINDOW_MILLIS } from "./history.js";

const WIDTH = 420;
const HEIGHT = 160;
const PLOT_AREA = { left: 38, right: 408, top: 10, bottom: 138 };
const GRID_INTERVAL_COUNT = 4;

/**
 * @param {Sample[]} samples at least one, oldest first
 * @param {Metric[]} metrics
 * @param {number[]} markerTimesMillis times at which to draw a vertical line
 */
export function createChart(samples, metrics, markerTimesMillis) {
  const startMillis = samples[samples.length - 1].timeMillis - WINDOW_MILLIS;
  const maximum = roundAxisMaximum(
    Math.max(...samples.flatMap((sample) => metrics.map((metric) => sample[metric] ?? 0))),
  );
  const chart = createSvgElement(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, "aria-hidden": "true" },
    ...createAxes(maximum),
  );
  for (const timeMillis of markerTimesMillis.filter((time) => time >= startMillis)) {
    const x = scaleX((timeMillis - startMillis) / WINDOW_MILLIS);
    chart.append(createSvgElement("path", { class: "marker", d: `M${x},${PLOT_AREA.top}V${PLOT_AREA.bottom}` }));
  }
  for (const [index, metric] of metrics.entries()) {
    /** @type {number[][][]} A sample without a value ends a segment. */
    const segments = [[]];
    for (const { timeMillis, [metric]: value } of samples) {
      if (value === null) {
        segments.unshift([]);
      } else {
        segments[0].push([scaleX((timeMillis - startMillis) / WINDOW_MILLIS), scaleY(value / maximum)]);
      }
    }
    const paths = segments.filter((points) => points.length > 0).flatMap(createSegmentPaths);
    chart.append(createSvgElement("g", { class: `series-${index}` }, ...paths));
  }
  return chart;
}

/** @param {number[][]} points */
function createSegmentPaths(points) {
  // "h0" makes a single point visible as a round line cap.
  const line = `M${points.join("L")}h0`;
  return [
    createSvgElement("path", { class: "area", d: `${line}V${PLOT_AREA.bottom}H${points[0][0]}Z` }),
    createSvgElement("path", { class: "line", d: line }),
  ];
}

/** @param {number} maximum */
function createAxes(maximum) {
  const fractions = Array.from({ length: GRID_INTERVAL_COUNT + 1 }, (_, index) => index / GRID_INTERVAL_COUNT);
  return fractions.flatMap((fraction) => [
    createSvgElement("path", { class: "grid", d: `M${PLOT_AREA.left},${scaleY(fraction)}H${PLOT_AREA.right}` }),
    createSvgElement(
      "text",
      { x: PLOT_AREA.left - 7, y: scaleY(fraction) + 4, "text-anchor": "end" },
      formatCompactNumber(fraction * maximum),
    ),
    createSvgElement(
      "text",
      { x: scaleX(fraction), y: HEIGHT - 3, "text-anchor": "middle" },
      fraction === 1 ? "now" : `−${((1 - fraction) * WINDOW_MILLIS) / 1000} s`,
    ),
  ]);
}

/**
 * Returns a maximum of at least `value` that gives round grid labels.
 * @param {number} value
 */
function roundAxisMaximum(value) {
  const interval = Math.max(1, value / GRID_INTERVAL_COUNT);
  const magnitude = 10 ** Math.floor(Math.log10(interval));
  return GRID_INTERVAL_COUNT * magnitude * Math.ceil(interval / magnitude);
}

/** @param {number} fraction */
function scaleX(fraction) {
  return PLOT_AREA.left + fraction * (PLOT_AREA.right - PLOT_AREA.left);
}

/** @param {number} fraction */
function scaleY(fraction) {
  return PLOT_AREA.bottom - fraction * (PLOT_AREA.bottom - PLOT_AREA.top);
}

/**
 * @param {string} tagName
 * @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 */
function createSvgElement(tagName, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}
