// @ts-check
// Marks the places where a log lacks messages that the node has skipped or given up.

import { heightOf } from "./api.js";
import { element } from "./dom.js";

const TEXT = "Messages were skipped or given up here. Any that have come since are further down, marked as late.";
const MIN_APART = 10; // rows; one hole can end in gaps of several heights

/** @typedef {{message: {id: string, late?: boolean}, row: Element}} Entry */

/**
 * Returns the rows that follow a hole. A gap stands for all that it follows too, so its hole ends at the first message that is as high.
 * @param {Entry[]} entries
 * @param {string[]} gaps
 */
function rowsAfter(entries, gaps) {
  const heights = gaps.map(heightOf);
  const rows = [];
  let highest = Infinity; // the first row follows no hole that the window can show
  let markedAt = -Infinity;
  for (const [at, { message, row }] of entries.filter(({ message }) => !message.late).entries()) {
    const height = heightOf(message.id);
    if (at - markedAt >= MIN_APART && heights.some((gap) => highest < gap && gap <= height)) {
      rows.push(row);
      markedAt = at;
    }
    highest = highest === Infinity ? height : Math.max(highest, height);
  }
  return rows;
}

/**
 * Puts a divider before each row that follows a hole, and leaves those in place that are right.
 * @param {Element} log
 * @param {Entry[]} entries its rows
 * @param {string[]} gaps the IDs in the channel's status
 */
export function markHoles(log, entries, gaps) {
  const unmarked = new Set(rowsAfter(entries, gaps));
  for (const divider of log.querySelectorAll(".hole")) {
    const wanted = unmarked.delete(/** @type {Element} */ (divider.nextElementSibling));
    if (!wanted) divider.remove();
  }
  for (const row of unmarked) row.before(element("div", "hole note", TEXT));
}
