// The user's messages that a mute or ban has made void. The log hides them, as it does at every member, so they are listed
// below it until the user edits or discards them.

import { call, decode } from "./api.js";
import { channelsWritten, forget, note, payloadOf, writtenIn } from "./written.js";

const found = new Map(); // channel -> ID -> post

const headerOf = ({ post, author, under }) => post && { post, author, under };

/** Watches messages of the user's. Each needs only its ID. A storage that fails must not keep the page from drawing or sending. */
export async function watch(channel, messages) {
  if (!channel.owner || messages.length === 0) return;
  await note(channel.id, messages.map((message) => ({ id: message.id, payload: message.payload, ...headerOf(message) }))).catch(console.error);
}

/** Returns the {id, post} of those void messages of a channel that the user has yet to decide on. */
export const voided = (channel) => [...(found.get(channel) ?? [])].map(([id, post]) => ({ id, post }));

let dismissals = 0;

export function dismiss(channel, messages) {
  dismissals++;
  for (const { id } of messages) found.get(channel)?.delete(id);
  note(channel, messages.map(({ id }) => ({ id, dismissed: true, payload: null }))).catch(console.error);
}

async function judgeIn(channel) {
  const before = dismissals;
  const get = (id) => call("GET", `/channels/${channel}/messages/${id}`);
  const all = await writtenIn(channel);
  for (const message of all.filter(({ post, sought }) => !post && !sought)) {
    const more = { id: message.id, sought: true, ...headerOf(await get(message.id)) };
    Object.assign(message, more);
    await note(channel, [more]);
  }
  const messages = all.filter(({ post }) => post);
  if (messages.length === 0) return;
  const { verdicts } = await call("POST", `/channels/${channel}/verdicts`, { body: JSON.stringify({ messages: messages.map(headerOf) }) });
  const erased = messages.filter(({ spent }, i) => verdicts[i].erased && !spent);
  if (erased.length > 0) await note(channel, erased.map(({ id }) => ({ id, payload: null })));
  const settled = new Set(messages.filter(({ dismissed }, i) => dismissed || !verdicts[i].void || verdicts[i].erased).map(({ post }) => post));
  const posts = new Map();
  for (const { id, post } of messages) {
    if (settled.has(post)) continue; // also by another try of that send
    settled.add(post);
    posts.set(id, found.get(channel)?.get(id) ?? decode((await payloadOf(channel, id)) ?? (await get(id)).void_text ?? ""));
  }
  if (dismissals === before) found.set(channel, posts); // or else a row would come back
}

/** Asks for the verdicts of the watched messages, and forgets those of channels that joined does not list. */
export async function judgeWritten(joined) {
  for (const channel of await channelsWritten()) {
    if (joined().some(({ id }) => id === channel)) await judgeIn(channel).catch(console.debug);
    else await forget(channel).then(() => found.delete(channel));
  }
}
