// The user's messages that a mute or ban has made void. The log hides them, as it does at every member, so they are listed
// below it until the user edits or discards them.

import { call, decode, heightOf } from "./api.js";
import { written } from "./kept.js";

const WATCHED = 1000; // of the user's latest messages in each owned channel

const found = new Map(); // channel -> ID -> post

const watchedIn = (channel) => written.get(channel)?.messages ?? [];

/** Stores messages, or more about them. A full storage must not keep the page from drawing. */
function note(channel, news) {
  const all = new Map(watchedIn(channel).map((message) => [message.id, message]));
  for (const message of news) all.set(message.id, { ...all.get(message.id), ...message });
  try {
    written.set(channel, { channel, messages: [...all.values()].sort((a, b) => heightOf(a.id) - heightOf(b.id)).slice(-WATCHED) });
  } catch (error) {
    console.error(error);
  }
}

const headerOf = ({ post, author, under }) => post && { post, author, under };

/** Watches messages of the user's. Each needs only its ID. */
export function watch(channel, messages) {
  if (channel.owner && messages.length > 0) note(channel.id, messages.map((message) => ({ id: message.id, ...headerOf(message) })));
}

/** Returns the {id, post} of those void messages of a channel that the user has yet to decide on. */
export const voided = (channel) => (found.get(channel)?.size > 0 ? watchedIn(channel) : [])
  .filter(({ id, dismissed }) => !dismissed && found.get(channel).has(id)).map(({ id }) => ({ id, post: found.get(channel).get(id) }));

export const dismiss = (channel, messages) => note(channel, messages.map(({ id }) => ({ id, dismissed: true })));

async function judgeIn(channel) {
  const get = (id) => call("GET", `/channels/${channel}/messages/${id}`);
  for (const { id } of watchedIn(channel).filter(({ post, sought }) => !post && !sought)) {
    note(channel, [{ id, sought: true, ...headerOf(await get(id)) }]);
  }
  const messages = watchedIn(channel).filter(({ post }) => post);
  if (messages.length === 0) return;
  const { verdicts } = await call("POST", `/channels/${channel}/verdicts`, { body: JSON.stringify({ messages: messages.map(headerOf) }) });
  const settled = new Set(messages.filter(({ dismissed }, i) => dismissed || !verdicts[i].void || verdicts[i].erased).map(({ post }) => post));
  const posts = new Map();
  for (const { id, post } of messages) {
    if (settled.has(post)) continue; // also by another try of that send
    settled.add(post);
    const known = found.get(channel)?.get(id) ?? decode((await get(id)).void_text ?? "");
    posts.set(id, known);
  }
  found.set(channel, posts);
}

/** Asks for the verdicts of the watched messages, and forgets those of channels that are not among these. */
export async function judgeWritten(channels) {
  for (const { channel } of written.all()) {
    if (channels.some(({ id }) => id === channel)) await judgeIn(channel).catch(console.debug);
    else written.delete(channel);
  }
}
