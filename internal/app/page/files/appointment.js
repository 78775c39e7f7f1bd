// @ts-check
// Tells the user when they have been made a moderator, or are one no longer. The notice stays until they dismiss it.

import { $, button, element, list } from "./dom.js";
import { moderates } from "./kept.js";

/**
 * @param {{id: string, role: string, owner?: string}} channel the open one
 * @param {() => void} changed follows a dismissal
 */
export function showAppointment(channel, changed) {
  const moderator = channel.role === "moderator";
  if (channel.owner && moderates.get(channel.id) === null) moderates.set(channel.id, moderator);
  const isNews = Boolean(channel.owner) && moderates.get(channel.id) !== moderator;
  const text = moderator ? "You are now a moderator. You can ban members and remove messages. " : "You are no longer a moderator. ";
  const dismiss = () => {
    moderates.set(channel.id, moderator);
    changed();
  };
  list($("appointment"), isNews ? [[channel.id, text]] : [], () => element("p", "banner warn", text, button("discard", dismiss, "OK")));
}
