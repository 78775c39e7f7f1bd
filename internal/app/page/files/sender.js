// Offers each unsent message to the node until it is saved. Its key never changes, so neither a retry nor a second
// tab can post it twice.

import { pass } from "./access.js";
import { call, decode } from "./api.js";
import { explain } from "./errors.js";
import { unsent } from "./kept.js";

// Only these say that the node has not saved the message and never will, so that it is safe to edit it.
const FINAL = ["too_large", "unknown_answer", "bad_request"];
const SYNC_S = 5; // long enough for a node that has just started to reach a member who is online

/** The unsent messages, oldest first. */
export const waiting = () => unsent.all().sort((a, b) => a.at - b.at);

/** Takes over a draft from the composer. */
export function submit(draft, name, node) {
  if (unsent.get(draft.key)) return;
  unsent.set(draft.key, { ...draft, name, node, at: Math.max(Date.now(), (waiting().at(-1)?.at ?? 0) + 1) });
}

const note = ({ key }, more) => unsent.get(key) && unsent.set(key, { ...unsent.get(key), ...more });

/**
 * Reports whether the log has a message that was offered to an earlier run of the node. That run may have sent it, and
 * this one may have an older disk that does not know the key. The other members then have it, so they are asked first.
 */
async function wasSent({ channel, key, node, tried }) {
  const path = `/channels/${channel}`;
  await call("POST", `${path}/sync?wait=${SYNC_S}`).catch(async (error) => {
    if (error.code !== "not_synced" && error.code !== "asleep") throw error;
    const { neighbours, missing } = await call("GET", path);
    if (neighbours.length > 0 && missing.length === 0) throw error; // more is coming
  });
  const pageAfter = (position) => call("GET", `${path}/messages?limit=1000&after=${encodeURIComponent(position)}`);
  let { messages } = await pageAfter(tried.after).catch(async (error) => {
    if (error.code !== "stale_position" && error.code !== "trimmed") throw error;
    return pageAfter((await call("GET", path)).start);
  });
  for (; messages.length > 0; { messages } = await pageAfter(messages.at(-1).position)) {
    if (messages.some(({ author, payload }) => author === node && decode(payload).key === key)) return true;
  }
  return false;
}

/** end is a position that the channel's log had before now. */
async function offer(message, end) {
  const { channel, key, name, text, answers } = message;
  const shown = await pass();
  const run = shown.slice(0, 8);
  const tried = unsent.get(key)?.tried;
  if (tried && tried.run !== run && (await wasSent({ ...message, tried }))) return;
  if (!unsent.get(key)) return; // another tab has done it
  note(message, { tried: { run, after: tried?.after ?? end } });
  const query = answers ? `?answers=${encodeURIComponent(answers)}` : "";
  const body = JSON.stringify({ name, text, reply_to: answers || undefined, key });
  await call("POST", `/channels/${channel}/messages${query}`, { body, shown, headers: { "Idempotency-Key": key } });
}

let sending = false;

/** Sends what waits for the channels given, in order within each. node is the node's key; changed follows each change. */
export async function send(node, channels, changed) {
  if (sending) return;
  sending = true;
  const open = new Map(channels.map(({ id, end }) => [id, end]));
  try {
    for (let message; (message = waiting().find((m) => open.has(m.channel) && !m.refused)); ) {
      if (message.node !== node) { // keys are a node's own, so this one cannot tell whether the other saved it
        note(message, { refused: true, trouble: "It was written for another node, which may have sent it." });
        continue;
      }
      try {
        await offer(message, open.get(message.channel));
        unsent.delete(message.key);
        changed();
      } catch (error) {
        const refused = FINAL.includes(error.code);
        note(message, { refused, trouble: explain(error) });
        if (refused) changed();
        else open.delete(message.channel);
      }
    }
  } finally {
    sending = false;
  }
}
