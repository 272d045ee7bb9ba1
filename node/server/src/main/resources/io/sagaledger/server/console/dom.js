/** @file Element constructors. A string always becomes a text node, never markup. */

import { UNKNOWN_VALUE } from "./format.js";

/** @typedef {Node | string} Content */

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (element === null) {
    throw new Error(`no element has id=${id}`);
  }
  return element;
}

/** @param {string} id */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/**
 * @param {string} selector a tag name and optional classes, such as "p.muted"
 * @param {Content[]} children
 */
export function createElement(selector, ...children) {
  const [tagName, ...classNames] = selector.split(".");
  const element = document.createElement(tagName);
  element.classList.add(...classNames);
  element.append(...children);
  return element;
}

/**
 * @param {"success" | "warning" | "error"} severity
 * @param {string} text
 */
export function createBadge(severity, text) {
  return createElement(`span.badge.${severity}`, text);
}

/** @param {string | number | null} id an account number or a transfer id */
export function createSearchLink(id) {
  if (id === null) {
    return UNKNOWN_VALUE;
  }
  const button = createElement("button.link", String(id));
  button.addEventListener("click", () => {
    getInput("query").value = String(id);
    getInput("query").form?.requestSubmit();
  });
  return button;
}

/** @param {string} siteId */
export function createSiteLabel(siteId) {
  return createElement(`span.site-label.${siteId}`, siteId);
}

/**
 * @param {string[]} headings
 * @param {Content[][]} rows
 */
export function createTable(headings, rows) {
  return createElement(
    "table",
    createElement("thead", createElement("tr", ...headings.map((heading) => createElement("th", heading)))),
    createElement("tbody", ...rows.map((row) => createElement("tr", ...row.map((cell) => createElement("td", cell))))),
  );
}

/** @param {Record<string, Content>} valuesByLabel */
export function createDescriptionList(valuesByLabel) {
  return createElement(
    "dl",
    ...Object.entries(valuesByLabel).map(([label, value]) =>
      createElement("div", createElement("dt", label), createElement("dd", value)),
    ),
  );
}
