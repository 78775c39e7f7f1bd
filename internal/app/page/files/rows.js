// How a message is drawn.

import { contentOf, summaryOf } from "./attachments.js";
import { answer, mention, rewrite } from "./composer.js";
import { avatar, button, clip, element, isolated, list, short } from "./dom.js";
import { unsent } from "./kept.js";
import { offerRemoval, offerRole } from "./members.js";
import { mentionOf, noteAuthor } from "./mentions.js";

const QUOTE_WIDTH = 80;
const SKEW_MS = 60_000; // how far an author's clock may run ahead of this node's

export const quoteOf = (post) => clip(summaryOf(post.text), QUOTE_WIDTH);

export function row(author, post) {
  const heading = element("div", "heading", element("bdi", "who", post.name || "anonymous"), element("span", "key", short(author)));
  return element("article", "", avatar(author, post.name), element("div", "body", heading, element("p", "", contentOf(post))));
}

/** Writes out a time, with its date unless that is today's. */
export function label(time) {
  const [then, now] = [new Date(time.dateTime), new Date()];
  const date = then.toDateString() === now.toDateString() ? {}
    : { day: "numeric", month: "short", year: then.getFullYear() === now.getFullYear() ? undefined : "numeric" };
  time.textContent = time.dataset.prefix + then.toLocaleString([], { ...date, hour: "numeric", minute: "2-digit" });
  return time;
}

/** Says when a message was written. If its author gave no time, or one after it arrived, it says when it arrived. */
function addTime(made, { written }, arrival) {
  const arrived = Date.parse(arrival);
  const credible = written <= (arrived || Date.now()) + SKEW_MS;
  if (!credible && !arrived) return;
  const time = element("time", "");
  time.dateTime = new Date(credible ? written : arrived).toISOString();
  time.dataset.prefix = credible ? "" : "arrived ";
  if (arrived) time.title = `Arrived here ${new Date(arrived).toLocaleString()}`;
  made.querySelector(".heading").append(label(time));
}

/** Draws a message of the log. own is true if it is the user's. goTo gets the ID of its question if the user asks for that. */
export function logRow(message, post, own, goTo) {
  if (message.repeat || message.void) return element("div", "repeat"); // it takes no room, but has a place to scroll past
  const made = row(message.author, post);
  noteAuthor(message.author);
  addTime(made, post, message.arrived);
  if (message.late) made.querySelector("p").before(element("div", "late", "Late: this had been given up, so replies to it may be above."));
  if (post.reply_to) {
    const quote = button("quote", () => goTo(post.reply_to), "…");
    quote.dataset.id = post.reply_to;
    made.querySelector("p").before(quote);
  }
  made.classList.toggle("mentioned", Boolean(message.mentioned));
  made.classList.toggle("erased", Boolean(message.erased));
  made.append(element("div", "actions", ...[
    message.under && !own && button("moderate ban", () => offerRole(message.author, "none", post.name), "Ban"),
    message.under && !message.erased && button("moderate remove", () => offerRemoval(message, quoteOf(post)), "Remove"),
    !own && !message.erased && button("mention", () => mention(mentionOf(message.author, post.name)), "Mention"),
    !message.erased && button("answer", () => answer(message, quoteOf(post)), "Reply"),
  ].filter(Boolean)));
  return made;
}

/** Shows in parent a line that leads up the log, unless text is empty. Following it calls go; that or its × then calls forget. */
export function pointUp(parent, text, forget, go) {
  const dismiss = () => {
    forget();
    list(parent, [], String);
  };
  list(parent, text ? [text] : [], () => element("p", "up",
    button("quote", () => { go(); dismiss(); }, `↑ ${text}`), Object.assign(button("", dismiss, "×"), { ariaLabel: "Dismiss" })));
}

/** Draws a message of the user's that is void. forget follows if they decide on it. */
export function voidRow(self, post, forget) {
  const made = Object.assign(row(self, post), { className: "refused" });
  made.querySelector(".body").append(element("div", "fate", "Not sent, or withdrawn: a mute or ban has overtaken it, so nobody sees it. ",
    button("edit", () => { rewrite({ text: post.text, answers: post.reply_to, quote: "…", at: post.written }); forget(); }, "Edit"), button("", forget, "Discard")));
  return made;
}

/** Draws a message that only the browser has. mayWrite says whether the user's role lets them write. changed follows if they decide on it. */
export function unsentRow(message, mayWrite, changed) {
  const made = row(message.node, message);
  if (message.quote && !message.refused) made.querySelector("p").before(element("div", "quote", isolated(message.quote)));
  const trouble = message.code === "not_allowed" && mayWrite ? "You could not write at the time, and now you can again." : message.trouble;
  const cause = trouble ? ` ${trouble}` : "";
  const state = element("div", "fate", message.refused ? `Not sent.${cause} ` : `Not saved yet.${cause} It is kept here, and is sent when the node takes it.`);
  if (message.refused) {
    state.append(button("edit", () => { rewrite(message); changed(); }, "Edit"), button("", () => { unsent.delete(message.key); changed(); }, "Discard"));
  }
  made.className = message.refused ? "refused" : "unsent";
  made.querySelector(".body").append(state);
  return made;
}
