// The user's latest messages in owned channels: {channel, id, post, author, under, sought, dismissed, spent}, and their payloads, which
// the node may trim. They are in IndexedDB, so that they never take the little room that localStorage has for drafts.

import { heightOf } from "./api.js";

const WATCHED = 1000; // in each channel
const STORES = ["messages", "payloads"];

const result = (request) => new Promise((resolve, reject) => {
  Object.assign(request, { onsuccess: () => resolve(request.result), onerror: () => reject(request.error) });
});

const database = Promise.resolve().then(() => result(Object.assign(indexedDB.open("written"), {
  onupgradeneeded: ({ target }) => STORES.forEach((name) => target.result.createObjectStore(name)),
})));

/** Gives work both stores in one transaction, and returns its result once that is committed. */
async function transact(mode, work) {
  const transaction = (await database).transaction(STORES, mode);
  const committed = new Promise((resolve, reject) => Object.assign(transaction, { oncomplete: resolve, onabort: () => reject(transaction.error) }));
  const [value] = await Promise.all([work(...STORES.map((name) => transaction.objectStore(name))), committed]);
  return value;
}

const within = (channel) => IDBKeyRange.bound([channel], [channel, []]);

/** Stores messages, or more about them. A payload that is null is deleted for good. */
export const note = (channel, news) => transact("readwrite", async (messages, payloads) => {
  await Promise.all(news.map(async ({ payload, ...more }) => {
    const key = [channel, more.id];
    const message = { ...(await result(messages.get(key))), ...more, channel };
    if (payload === null) message.spent = true;
    if (message.spent) payloads.delete(key);
    else if (payload) payloads.put(payload, key);
    messages.put(message, key);
  }));
  const keys = await result(messages.getAllKeys(within(channel)));
  for (const key of keys.sort(([, a], [, b]) => heightOf(a) - heightOf(b)).slice(0, -WATCHED)) {
    messages.delete(key);
    payloads.delete(key);
  }
});

/** Returns a channel's messages, oldest first. */
export const writtenIn = async (channel) =>
  (await transact("readonly", (messages) => result(messages.getAll(within(channel))))).sort((a, b) => heightOf(a.id) - heightOf(b.id));

export const payloadOf = (channel, id) => transact("readonly", (_, payloads) => result(payloads.get([channel, id])));

/** Returns the IDs of the channels that have any. */
export const channelsWritten = () => transact("readonly", async (messages) => {
  const channels = [];
  for (let key; (key = await result(messages.getKey(IDBKeyRange.lowerBound([channels.at(-1) ?? "", []])))); ) channels.push(key[0]);
  return channels;
});

export const forget = (channel) => transact("readwrite", (...stores) => stores.forEach((store) => store.delete(within(channel))));

// An earlier version kept them in localStorage.
for (const item of Object.keys(localStorage).filter((name) => name.startsWith("written:"))) {
  const { channel, messages } = JSON.parse(localStorage.getItem(item));
  note(channel, messages).catch(console.error).finally(() => localStorage.removeItem(item));
}
