// @ts-check
// The user's messages that the node has saved and nobody has confirmed. A node that is restored from a backup may never get
// one back, and the page then offers it as not sent. They are in a cache, so that they take none of the room that drafts have.

import { call, indexOf } from "./api.js";
import { unsent } from "./kept.js";

const MOST_IDS = 1000; // what the node takes in one request

/** @typedef {{id: string, start: string, end: string, recovering: string, catching_up: boolean}} Channel */

const copies = () => caches.open("unconfirmed");

/**
 * Keeps a copy of a message until it is confirmed. The copy has no quote, since no redaction would reach that.
 * @param {Channel} channel
 * @param {string} id
 * @param {{quote: string}} message as it was while unsent
 */
export async function keepCopy(channel, id, message) {
  const path = `/unconfirmed?${new URLSearchParams({ channel: channel.id, id, after: channel.end })}`;
  await (await copies()).put(path, Response.json({ ...message, quote: message.quote && "…" }));
}

/**
 * Drops the copies that are needed no more, and makes unsent messages of those that the node has lost.
 * @param {() => Channel[]} joined
 */
export async function findLost(joined) {
  const cache = await copies();
  const all = (await cache.keys()).map((request) => ({ request, fields: Object.fromEntries(new URL(request.url).searchParams) }));
  for (const [id, every] of Map.groupBy(all, ({ fields }) => fields.channel)) {
    const [channel, some] = [joined().find((other) => other.id === id), every.slice(0, MOST_IDS)];
    if (!channel) {
      await Promise.all(every.map(({ request }) => cache.delete(request)));
      continue;
    }
    const { states } = await call("POST", `/channels/${id}/states`, { body: JSON.stringify({ ids: some.map(({ fields }) => fields.id) }) });
    // The status must be later than the states, since the node may have been restored just before them.
    /** @type {Channel} */
    const now = states.some((/** @type {{state: string}} */ { state }) => state === "unknown") ? await call("GET", `/channels/${id}`) : channel;
    for (const [i, { request, fields }] of some.entries()) {
      const unknown = states[i].state === "unknown";
      if (states[i].state === "saved" || (unknown && (now.recovering || now.catching_up))) continue;
      const mayBeTrimmed = indexOf(now.start) > indexOf(fields.after);
      const message = unknown && !mayBeTrimmed && (await (await cache.match(request))?.json());
      if (message) unsent.set(message.key, { ...message, refused: true, code: undefined, trouble: "The node no longer has it, as after a restore from a backup. A member who is away may have got it." });
      await cache.delete(request);
    }
  }
}
