// What the page says about a channel's health.

import { $, avatar, element, plural, short } from "./dom.js";

export function stateOf(channel) {
  if (channel.neighbours.length === 0) return ["alone", "no other member in reach"];
  if (channel.catching_up) {
    return ["behind", channel.behind > 0 ? `catching up, ${channel.behind.toLocaleString("en")} behind` : "catching up"];
  }
  return channel.missing.length > 0 ? ["behind", `${channel.missing.length} missing`] : ["current", "up to date"];
}

/** Shows a channel's status. names maps keys to the names that they have used. */
export function showStatus(channel, names) {
  $("title").textContent = channel.name || short(channel.id);
  [$("state").className, $("state").textContent] = stateOf(channel);
  Object.assign($("progress"), {
    hidden: !(channel.catching_up && channel.behind > 0), max: channel.messages + channel.behind || 1, value: channel.messages,
  });
  $("count").textContent = channel.messages.toLocaleString("en");
  $("outbox").textContent = channel.outbox;
  $("missing-count").textContent = channel.missing.length;

  $("gone").hidden = channel.floor === 0 && channel.trimmed === 0;
  $("gone").textContent = "Earlier history is not kept on this node." +
    (channel.skipped > 0 ? ` ${plural(channel.skipped, "message")} arrived too old to be shown.` : "");
  const troubles = [
    channel.stranded > 0 && `${plural(channel.stranded, "message")} of yours waited so long that no neighbour keeps history that far back.`,
    channel.outbox_lost > 0 && `Disk damage destroyed ${plural(channel.outbox_lost, "unconfirmed message")} of yours.`,
  ].filter(Boolean);
  Object.assign($("troubles"), { hidden: troubles.length === 0, textContent: troubles.join(" ") });
  $("missing").hidden = channel.missing.length === 0;
  $("missing").firstChild.textContent =
    `${plural(channel.missing.length, "message")} missing: no member in reach has a copy. Those that depend on one wait here.`;

  $("neighbours").replaceChildren(...channel.neighbours.map((n) => {
    const made = element("div", "neighbour", avatar(n.key, names.get(n.key)),
      element("span", "who", names.get(n.key) || short(n.key)),
      element("span", "rtt", `${n.relayed ? "relayed, " : ""}${n.rtt_ms < 1 ? "<1" : Math.round(n.rtt_ms)} ms`));
    made.title = `${n.key}\n${n.addr}`;
    return made;
  }));
}
