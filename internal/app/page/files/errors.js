// Errors, in the user's words.

import { say } from "./dom.js";

const NOTICE_MS = 6000;
const LINK = 'Open the link that "skein status" prints.';

const words = {
  unauthorized: `This page has no access to the node. ${LINK}`,
  not_the_node: `What answers here is not your node, so it is sent nothing. Start the node. If it is running, it has a new token, as after a restore. ${LINK}`,
  not_found: "This node is no longer in that channel.",
  too_large: "It is too long: a message holds about 64,000 bytes, and mentions up to 32 members.",
  unknown_answer: "The message that it answers is no longer kept here, so it cannot be a reply.",
  forgotten_answer: "The message that it answers is too old for any member in reach to remember, so it cannot be a reply.",
  busy: "The channel cannot take it yet.",
  full: "The node has no room: its disk is full, or too many of your messages are not yet confirmed.",
  damaged: "The node is repairing damage on its disk.",
  closed: "The node is stopping.",
};

export function explain(error) {
  if (error.name === "QuotaExceededError") return "The browser's storage is full, so what you type is not kept.";
  if (typeof error.code !== "string") return "The node does not answer.";
  const cause = error.message.replace(/^((skein|bad request|bad invite|not allowed): )+/, "");
  return words[error.code] ?? `${cause.charAt(0).toUpperCase()}${cause.slice(1)}.`;
}

let timer;

/** Shows a text for a while. */
export function notify(text) {
  say("notice", text);
  clearTimeout(timer);
  timer = setTimeout(() => say("notice", ""), NOTICE_MS);
}

/** Shows why something that the user asked for failed, unless they have moved on since. */
export function report(error) {
  if (error.name !== "AbortError") notify(explain(error));
}
