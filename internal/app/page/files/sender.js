// Offers each unsent message to the node until it is saved. Its key never changes, so neither a retry nor a second
// tab can post it twice.

import { pass } from "./access.js";
import { call, decode, positionLost } from "./api.js";
import { explain } from "./errors.js";
import { early, own, unsent } from "./kept.js";

// Only these say that the node has not saved the message and never will, so that it is safe to edit it.
const FINAL = ["too_large", "bad_request"];
const SYNC_S = 5; // long enough for a node that has just started to reach a member who is online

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
  if (!unsent.get(key)) return false;
  unsent.delete(key);
  own.set(id, { id, channel: channel.id });
  if (channel.synced) early.delete(channel.id);
  else early.set(channel.id, id);
  return true;
}

/** Returns the ID that a message has in the log, if an earlier offer put it there. */
async function search({ channel, key, node, tried }) {
  const path = `/channels/${channel}`;
  const pageAfter = (position) => call("GET", `${path}/messages?limit=1000&after=${encodeURIComponent(position)}`);
  let { messages } = await pageAfter(tried.after).catch(async (error) => {
    if (!positionLost(error)) throw error;
    return pageAfter((await call("GET", path)).start);
  });
  for (; messages.length > 0; { messages } = await pageAfter(messages.at(-1).position)) {
    const found = messages.find(({ author, payload }) => author === node && decode(payload).key === key);
    if (found) return found.id;
  }
  return undefined;
}

/**
 * Returns the ID of a message that an earlier run of the node has sent, if it has. This run may have an older disk
 * that does not know the key. The other members then have the message, so they are asked if the log lacks it.
 * With none in reach nobody knows, and it throws.
 */
async function sentEarlier(message) {
  const id = await search(message);
  if (id) return id;
  await call("POST", `/channels/${message.channel}/sync?wait=${SYNC_S}`).catch((error) => {
    throw error.code === "not_synced" || error.code === "asleep" ? Object.assign(error, { code: "in_doubt" }) : error;
  });
  return search(message);
}

/** Offers a message that is in doubt as if it were new. */
export const sendAnyway = (message) => note(message, { tried: undefined, doubt: false, trouble: "" });

/** Returns the message's ID once the node has saved it. end is a position that the channel's log had before now. */
async function offer(message, end) {
  const { channel, key, name, text, answers, written } = message;
  const shown = await pass();
  const run = shown.slice(0, 8);
  const tried = unsent.get(key)?.tried;
  const id = tried && tried.run !== run && (await sentEarlier({ ...message, tried }));
  if (id || !unsent.get(key)) return id; // another tab may have done it
  note(message, { tried: { run, after: tried?.after ?? end } });
  const query = answers ? `?answers=${encodeURIComponent(answers)}` : "";
  const body = JSON.stringify({ name, text, reply_to: answers || undefined, key, written });
  return (await call("POST", `/channels/${channel}/messages${query}`, { body, shown, headers: { "Idempotency-Key": key } })).id;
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
    if (message.node !== node) { // keys are a node's own, so this one cannot tell whether the other saved it
      note(message, { refused: true, trouble: "It was written for another node, which may have sent it." });
      continue;
    }
    if (channel.recovering) return; // a banner says so, and the node would hold one of the browser's few connections
    try {
      const id = await offer(message, channel.end);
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
      if (error.code === "in_doubt" && !unsent.get(message.key)?.tried) continue; // the user has settled it meanwhile
      note(message, { refused, doubt: error.code === "in_doubt", trouble: told ? explain(error) : "" });
      if (!refused) return;
      changed(message);
    }
  }
}

const sending = new Set(); // of channels' IDs

/**
 * Sends what waits for the channels given, each by itself. node is the node's key. changed follows each change, with the
 * message, and with its ID if that is new.
 */
export function send(node, channels, changed) {
  const wanted = new Set(waiting().map(({ channel }) => channel));
  for (const channel of channels.filter(({ id }) => wanted.has(id) && !sending.has(id))) {
    sending.add(channel.id);
    sendIn(channel, node, changed).catch(console.error).finally(() => sending.delete(channel.id));
  }
}
