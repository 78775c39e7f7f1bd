// How a message is drawn.

import { rewrite } from "./composer.js";
import { avatar, button, clip, element, short } from "./dom.js";
import { unsent } from "./kept.js";

const QUOTE_WIDTH = 80;

export const quoteOf = (post) => clip(post.text, QUOTE_WIDTH);

export function row(author, post) {
  const heading = element("div", "heading", element("bdi", "who", post.name || "anonymous"), element("span", "key", short(author)));
  return element("article", "", avatar(author, post.name), element("div", "body", heading, element("p", "", post.text)));
}

/** Marks a row as the user's own message with that ID. */
export function addTick(made, id) {
  const tick = Object.assign(element("span", "tick", "✓"), { title: "Saved on this node" });
  tick.dataset.id = id;
  made.querySelector(".heading").append(tick);
  return made;
}

export function confirm(tick) {
  Object.assign(tick, { className: "tick confirmed", textContent: "✓✓", title: "Confirmed by other members" });
}

/** Draws a message that only the browser has. changed follows if the user takes it back. */
export function unsentRow(message, changed) {
  const made = row(message.node, message);
  const cause = message.trouble ? ` ${message.trouble}` : "";
  const state = element("div", "fate", message.refused ? `Not sent.${cause} ` : `Not saved yet.${cause} It is kept here, and is sent when the node takes it.`);
  if (message.refused) {
    state.append(button("edit", () => { rewrite(message); changed(); }, "Edit"), button("", () => { unsent.delete(message.key); changed(); }, "Discard"));
  }
  made.className = message.refused ? "refused" : "unsent";
  made.querySelector(".body").append(state);
  return made;
}
