// Offers each unsent message to the node until it is saved. Its key and its payload never change, so every offer is
// the same post, whether it comes from a second tab or goes to a node that is back from an older disk.

import { call } from "./api.js";
import { explain } from "./errors.js";
import { early, own, unsent } from "./kept.js";
import { keepCopy } from "./lost.js";
import { watch } from "./voided.js";

// Only these say that the node has not saved the message and never will, so that it is safe to edit it.
const FINAL = ["too_large", "bad_request", "forgotten_answer", "not_allowed"];

/** The unsent messages, oldest first. */
export const waiting = () => unsent.all().sort((a, b) => a.at - b.at);

/** Takes over a draft from the composer. */
export function submit(draft, name, node) {
  if (unsent.get(draft.key)) return;
  const at = Math.max(Date.now(), (waiting().at(-1)?.at ?? 0) + 1);
  unsent.set(draft.key, { ...draft, name, node, at, written: new Date().toISOString() });
}

const note = ({ key }, more) => unsent.get(key) && unsent.set(key, { ...unsent.get(key), ...more });

/** Notes that the node has saved, under that ID, what the user wrote with that key. Reports whether that is news. */
export function saved(channel, key, id) {
  const message = unsent.get(key);
  if (!message) return false;
  keepCopy(channel, id, message).catch(console.error);
  unsent.delete(key);
  own.set(id, { id, key, channel: channel.id });
  if (channel.synced) early.delete(channel.id);
  else early.set(channel.id, id);
  return true;
}

const base64 = (text) => btoa(Array.from(new TextEncoder().encode(text), (byte) => String.fromCharCode(byte)).join(""));

/** Returns the message's ID once the node has saved it. */
async function offer(channel, message, device) {
  const { key, name, text, file, answers, written, mentions = [] } = message;
  note(message, { device });
  const given = [...(answers ? [["answers", answers]] : []), ...mentions.map((member) => ["mentions", member])];
  const query = given.length > 0 ? `?${new URLSearchParams(given)}` : "";
  const body = JSON.stringify({ name, text, file, reply_to: answers || undefined, key, written });
  const { id } = await call("POST", `/channels/${channel.id}/messages${query}`, { body, headers: { "Idempotency-Key": key } });
  await watch(channel, [{ id, payload: base64(body) }]);
  return id;
}

/** Stops offering what was submitted before a time to a channel that is not among these, since the page calls it not sent. */
export function strand(channels, before) {
  for (const message of waiting()) {
    if (message.refused || message.at >= before || channels.some(({ id }) => id === message.channel)) continue;
    note(message, { refused: true, trouble: "This node was no longer in the channel." });
  }
}

/** Reports whether an error is final. A node that is getting its history back may yet get what a message answers. */
async function final(error, channel) {
  if (error.code !== "unknown_answer") return FINAL.includes(error.code);
  const behind = ({ recovering, catching_up }) => recovering || catching_up;
  return !behind(channel) && !(await call("GET", `/channels/${channel.id}`).then(behind, () => true));
}

/** Sends what waits for one channel, in order, until one must wait. */
async function sendIn(channel, node, changed) {
  for (let message; (message = waiting().find((m) => m.channel === channel.id && !m.refused)); ) {
    // Keys are a device's own, so this one cannot tell whether the other saved it.
    if (message.node !== node.key || (message.device ?? node.device) !== node.device) {
      note(message, { refused: true, trouble: "It was written for another node, which may have sent it." });
      continue;
    }
    if (channel.recovering) return; // a banner says so, and the node would hold one of the browser's few connections
    try {
      const id = await offer(channel, message, node.device);
      changed(message, saved(channel, message.key, id) && id);
    } catch (error) {
      // Each edit draws a new key, so this text is saved. A browser that was killed has brought the draft back.
      if (error.code === "key_reused") {
        unsent.delete(message.key);
        changed(message);
        continue;
      }
      const refused = await final(error, channel);
      // The banner reports a silent node. Noted here, that would still be shown after the node is back.
      const told = typeof error.code === "string" && (refused || error.code !== "unknown_answer");
      note(message, { refused, code: error.code, trouble: told ? explain(error) : "" });
      if (!refused) return;
      changed(message);
    }
  }
}

const sending = new Set(); // of channels' IDs

/**
 * Sends what waits for the channels given, each by itself. node is the node's status. changed follows each change, with
 * the message, and with its ID if that is new.
 */
export function send(node, channels, changed) {
  const wanted = new Set(waiting().map(({ channel }) => channel));
  for (const channel of channels.filter(({ id }) => wanted.has(id) && !sending.has(id))) {
    sending.add(channel.id);
    sendIn(channel, node, changed).catch(console.error).finally(() => sending.delete(channel.id));
  }
}
