// @ts-check
// The marks on the user's own messages: saved, confirmed or kept. A mark can also go back, for example from kept to
// confirmed when the fleet has lost the channel, so the page goes on asking about all of them.

import { call } from "./api.js";
import { element } from "./dom.js";

const RECHECK_MS = 2000; // how often the marks that cannot get any further are asked about
const MOST_IDS = 1000; // what the node takes in one request

/** @typedef {{className: string, textContent: string, title: string}} Mark */
/** @typedef {{state: "saved" | "confirmed" | "void" | "unknown", kept: boolean}} State */

/** @type {Mark} */
const SAVED = { className: "tick", textContent: "✓", title: "Saved on this node" };
/** @type {Mark} */
const CONFIRMED = { className: "tick confirmed", textContent: "✓✓", title: "Confirmed by other members" };
/** @type {Mark} */
const KEPT = { className: "tick confirmed kept", textContent: "✓✓✓", title: "Kept by the channel's keepers" };

/** The marks of one open channel. */
export class Ticks {
  /** @type {Map<string, Mark>} by ID, so that a row which is drawn again keeps its mark */
  #marks = new Map();
  #recheckedAt = -Infinity;

  /**
   * Marks a row as the user's own message.
   * @param {HTMLElement} row
   * @param {string} id
   */
  add(row, id) {
    const tick = Object.assign(element("span", ""), this.#marks.get(id) ?? SAVED);
    tick.dataset.id = id;
    row.querySelector(".heading")?.append(tick);
    return row;
  }

  /**
   * Asks the node for the states of the messages on the screen, newest first, and redraws their marks.
   * @param {{id: string, fleet?: object}} channel
   * @param {AbortSignal} signal
   */
  async update(channel, signal) {
    const recheck = performance.now() - this.#recheckedAt >= RECHECK_MS;
    const final = channel.fleet ? KEPT : CONFIRMED;
    const ticks = [.../** @type {NodeListOf<HTMLElement>} */ (document.querySelectorAll("#scroller .tick"))]
      .filter((tick) => recheck || tick.className !== final.className).slice(-MOST_IDS);
    if (ticks.length === 0) return;
    const ids = ticks.map((tick) => tick.dataset.id ?? "");
    /** @type {{states: State[]}} */
    const { states } = await call("POST", `/channels/${channel.id}/states`, { body: JSON.stringify({ ids }), signal });
    if (recheck) {
      this.#recheckedAt = performance.now();
      this.#marks.clear();
    }
    for (const [i, { state, kept }] of states.entries()) {
      if (state !== "saved" && state !== "confirmed") continue; // retention has removed it, or its row is about to go
      const mark = kept ? KEPT : state === "confirmed" ? CONFIRMED : SAVED;
      this.#marks.set(ids[i], mark);
      if (ticks[i].className !== mark.className) Object.assign(ticks[i], mark);
    }
  }
}
