// Offers each unsent message to the node until it is saved. Its key never changes, so neither a retry nor a second
// tab can post it twice.

import { call } from "./api.js";
import { explain } from "./errors.js";
import { unsent } from "./kept.js";

// Only these say that the node has not saved the message and never will, so that it is safe to edit it.
const FINAL = ["too_large", "unknown_answer", "bad_request"];

/** The unsent messages, oldest first. */
export const waiting = () => unsent.all().sort((a, b) => a.at - b.at);

/** Takes over a draft from the composer. */
export function submit(draft, name, node) {
  if (unsent.get(draft.key)) return;
  unsent.set(draft.key, { ...draft, name, node, at: Math.max(Date.now(), (waiting().at(-1)?.at ?? 0) + 1) });
}

async function offer({ channel, key, name, text, answers }) {
  const query = answers ? `?answers=${encodeURIComponent(answers)}` : "";
  const body = JSON.stringify({ name, text, reply_to: answers || undefined });
  await call("POST", `/channels/${channel}/messages${query}`, { body, headers: { "Idempotency-Key": key } });
}

let sending = false;

/** Sends what waits for the channels given, in order within each. node is the node's key; changed follows each change. */
export async function send(node, channels, changed) {
  if (sending) return;
  sending = true;
  const open = new Set(channels.map(({ id }) => id));
  const note = (message, more) => unsent.get(message.key) && unsent.set(message.key, { ...message, ...more });
  try {
    for (let message; (message = waiting().find((m) => open.has(m.channel) && !m.refused)); ) {
      if (message.node !== node) { // keys are a node's own, so this one cannot tell whether the other saved it
        note(message, { refused: true, trouble: "It was written for another node, which may have sent it." });
        continue;
      }
      try {
        await offer(message);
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
