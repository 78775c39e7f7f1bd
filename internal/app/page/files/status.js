// What the page says about the health of the node and of a channel.

import { keepersSilent } from "./check.js";
import { offerDiscard } from "./dialogs.js";
import { $, avatar, button, element, isolated, list, nameOf, plural, say, short } from "./dom.js";

/** Returns a class and a few words. "Up to date" takes a node that is answering, and that says so itself. */
export function stateOf(channel, answering) {
  if (!answering) return ["alone", "the node does not answer"];
  if (channel.disk_error) return ["behind", "cannot store messages"];
  if (channel.role === "none") return ["alone", "you are not a member"];
  if (channel.paused) return ["alone", "paused"];
  if (!channel.online) return ["alone", "no other member in reach"];
  if (channel.catching_up && channel.behind > 0) return ["behind", `catching up, ${channel.behind.toLocaleString("en")} behind`];
  if (channel.missing.length > 0) return ["behind", `${channel.missing.length} missing`];
  return channel.synced ? ["current", "up to date"] : ["behind", channel.catching_up ? "catching up" : "not yet up to date"];
}

const banner = ([kind, ...texts]) => element("p", `banner ${kind}`, ...texts.map(isolated));

/** Says why the node still has a channel that it has left. */
function departure({ outbox, replaced }) {
  if (outbox > 0) return `, and still sending ${plural(outbox, "message")}. `;
  const doubt = replaced > 0 ? `It waits for ${plural(replaced, "member")} that another folder has replaced, and that may never return. ` : "";
  return `. Its history is kept until a member who stays has it. ${doubt}`;
}

/** Says why nothing answers. A node cannot tell servers that are down from a network that blocks them, unless something else answers. */
function silence(channel) {
  const { way, fleet, neighbours } = channel;
  if (way.state !== "blocked" && !keepersSilent(channel)) return false;
  if (fleet) return `The keepers do not answer.${neighbours.length > 0 ? "" : " They may be down, or this network may block them."}`;
  return neighbours.length === 0 && "No server answers. UDP may be blocked on this network, and no tunnel opens.";
}

/** Shows what is wrong with the node as a whole, apart from what the banners of the open channel say. */
export function showNode(node, open) {
  const discard = (channel) => button("discard", () => offerDiscard(channel), "Discard…");
  say("disk", node.disk_error && !open?.disk_error && `The node cannot write to its disk: ${node.disk_error}`);
  list($("node-troubles"), node.set_aside, (channel) => element("p", "banner bad", "Channel ", isolated(nameOf(channel)),
    ` is set aside, since its files cannot be used. Join it again to mend it. (${channel.reason}) `, discard(channel)));
  list($("leaving"), node.leaving, (channel) =>
    element("p", "note", "Left ", isolated(nameOf(channel)), departure(channel), discard(channel)));
}

/** Shows a channel's status. names maps keys to the names that they have used. */
export function showStatus(channel, names, answering) {
  const [kind, state] = stateOf(channel, answering);
  say("title", nameOf(channel));
  say("state", state);
  $("members").hidden = !channel.owner;
  $("kept-legend").hidden = !channel.fleet;
  document.body.dataset.role = channel.role;
  $("state").className = kind;
  Object.assign($("progress"), {
    hidden: !(answering && channel.catching_up && channel.behind > 0), max: channel.messages + channel.behind || 1, value: channel.messages,
  });
  say("count", channel.messages.toLocaleString("en"));
  say("outbox", String(channel.outbox));
  say("missing-count", String(channel.missing.length));

  say("gone", (channel.floor > 0 || channel.trimmed > 0) && "Earlier history is not kept on this node.");
  $("open-preview").hidden = !channel.fleet || $("gone").hidden;
  list($("troubles"), [
    channel.disk_error && ["bad", `New messages cannot be stored: ${channel.disk_error}`],
    channel.role === "none" && ["bad", "You have been banned, or your invite was revoked. You get no new messages, and cannot write."],
    channel.role === "reader" && ["warn", "You can read this channel, but not write in it."],
    channel.fleet?.error && ["warn", `The keepers refuse: ${channel.fleet.error}.`],
    channel.stranded > 0 && ["bad", `${plural(channel.stranded, "message")} of yours waited so long that no neighbour keeps history that far back.`],
    channel.outbox_lost > 0 && ["bad", `Disk damage destroyed ${plural(channel.outbox_lost, "unconfirmed message")} of yours.`],
    channel.overtaken.length > 0 &&
      ["warn", `${plural(channel.overtaken.length, "earlier message")} of yours came back only after you had written later ones, which others may have read first.`],
    channel.shelved > 0 && ["warn", `${plural(channel.shelved, "file")} of this channel could not be read, and what they hold is not shown or sent.`],
    // A gap also stands for whatever it follows, so nobody knows how many messages are absent.
    channel.skipped > 0 && ["warn", "This history has gaps: some messages were given up or skipped. Any that still arrive are marked as late."],
    silence(channel) && ["warn", silence(channel)],
    channel.other_versions.length > 0 &&
      ["warn", `This node cannot talk to ${plural(channel.other_versions.length, "member")} with another version of Skein.`],
  ].filter(Boolean), banner);
  $("troubles").title = [...channel.gaps, ...channel.other_versions.map(({ addr, version }) => `${addr}: version ${version}`), channel.way.error].filter(Boolean).join("\n");
  const waits = [
    channel.missing.length > 0 && `At least ${plural(channel.missing.length, "message")} missing: no member in reach has a copy. Those that depend on one wait here.`,
    channel.recovering && `Sending waits until your earlier messages are back, since ${channel.recovering}.`,
  ].filter(Boolean);
  $("missing").hidden = waits.length === 0;
  say("missing-text", waits.join(" "));

  const neighbours = (answering ? channel.neighbours : []).map((n) => ({ ...n, name: n.keeper ? "Keeper" : names.get(n.key), rtt_ms: Math.round(n.rtt_ms) }));
  list($("neighbours"), neighbours, (n) => Object.assign(
    element("div", "neighbour", avatar(n.key, n.name), element("bdi", "who", n.name || short(n.key)),
      ...(n.keeper ? [element("span", "badge", "server")] : []), element("span", "rtt", `${n.relayed ? "relayed, " : ""}${n.rtt_ms || "<1"} ms`)),
    { title: `${n.key}\n${n.addr}` }));
}
