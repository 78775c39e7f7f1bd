// What the user has read, and which messages are never unread: their own, repeats, and those that are void or removed.

import { call, heightOf, indexOf, positionLost } from "./api.js";
import { lastSeen, own, read, sifted } from "./kept.js";

const SIFT_PAGE = 500; // messages of one channel that a refresh looks through
const SIFT_MS = 200; // after this it leaves the other channels to the next refresh

/** Returns the position after which a channel's messages are unread. */
export const readUpTo = ({ id, start }) => (indexOf(read.get(id)) > indexOf(start) ? read.get(id) : start);

function place(channel, { id, position }) {
  read.set(channel, position);
  lastSeen.set(channel, { id, position });
}

/** Notes that the user has seen a message, and reports whether they had not read so far. */
export function markRead(channel, message) {
  const further = indexOf(message.position) > indexOf(read.get(channel) ?? 0);
  const unnamed = message.position === read.get(channel) && indexOf(lastSeen.get(channel)?.position ?? 0) < indexOf(message.position);
  const seen = lastSeen.get(channel);
  // A restored node may have yet to get back the message seen last, and the mark must then return to it.
  const awaited = seen && indexOf(seen.position) > indexOf(message.position) && heightOf(seen.id) > heightOf(message.id);
  if (further && awaited) read.set(channel, message.position);
  else if (further || unnamed) place(channel, message);
  return further;
}

/** Makes all after a position unread again. */
export function unmark(channel, position) {
  read.set(channel, position);
  lastSeen.delete(channel);
}

/** Returns the position of a log's last message that is no higher than one which the log lacks. */
async function upTo(channel, start, id) {
  for (let before = "end"; ; ) {
    const { messages } = await call("GET", `/channels/${channel}/messages?limit=1000&before=${encodeURIComponent(before)}`);
    const last = messages.findLast((message) => heightOf(message.id) <= heightOf(id));
    if (last || messages.length === 0) return last?.position ?? start;
    before = messages[0].position;
  }
}

const checked = new Map(); // channel -> the node's run in which its message was found, or that and the log's end if it was not

/**
 * Keeps each mark on the message that the user saw last, also in a log that was restored or made anew. Until that
 * message is back, the mark is no further than the log's end. marks holds them as they were before channels was fetched.
 */
export async function placeMarks(channels, marks, run) {
  for (const { id, start, end } of channels) {
    if (indexOf(marks.get(id)) > indexOf(end)) {
      read.set(id, end);
      checked.delete(id);
    }
    const seen = lastSeen.get(id);
    if (!seen) continue;
    const state = checked.get(id) === run ? run : `${run} ${end}`;
    const passed = indexOf(read.get(id)) > indexOf(seen.position);
    if (checked.get(id) === state || passed || (seen.position === read.get(id) && indexOf(seen.position) <= indexOf(start))) continue;
    const { position } = seen.position === end ? seen : await call("GET", `/channels/${id}/messages/${seen.id}`);
    if (position && position !== read.get(id) && lastSeen.get(id).id === seen.id) place(id, { id: seen.id, position });
    if (!position && !checked.get(id)?.startsWith(`${run} `)) read.set(id, await upTo(id, start, seen.id));
    checked.set(id, position ? run : state);
  }
}

/** Returns a function that counts a channel's unread messages, or only those after an index. */
export function unreadCounter() {
  const sent = own.all();
  return (channel, after = 0) => {
    const [from, to] = [Math.max(after, indexOf(readUpTo(channel))), indexOf(channel.end)];
    const known = new Set([...sent.filter((m) => m.channel === channel.id).map((m) => m.index), ...(sifted.get(channel.id)?.indexes ?? [])]);
    return Math.max(0, to - from - [...known].filter((index) => index > from && index <= to).length);
  };
}

/** Reports whether one of a channel's unread messages mentions the user. */
export const mentionUnread = (channel) => (sifted.get(channel.id)?.mentionAt ?? 0) > indexOf(readUpTo(channel));

/** Finds where the user's messages are in the logs of these channels, and forgets those that no count needs. */
export async function placeOwn(channels) {
  for (const sent of own.all()) {
    const channel = channels.find(({ id }) => id === sent.channel);
    if (!channel || sent.index <= indexOf(readUpTo(channel))) {
      own.delete(sent.id);
    } else if (!sent.index) {
      const { position, state } = await call("GET", `/channels/${channel.id}/messages/${sent.id}`);
      if (position) own.set(sent.id, { ...sent, index: indexOf(position) });
      else if (state === "unknown" || state === "void") own.delete(sent.id);
    }
  }
}

const lost = new Map(); // channel -> a mark that the node has refused, and the log's end at the time

/** Looks through a further page of a channel's unread messages for repeats, void or removed ones and the user's own. It starts again at each new change. */
async function siftIn(channel, self) {
  const [place, was] = [readUpTo(channel), sifted.get(channel.id)];
  const from = indexOf(place);
  if (from >= indexOf(channel.end) || lost.get(channel.id) === `${place} ${channel.end}`) return sifted.delete(channel.id);
  const { through, indexes, changes = [], mentionAt = 0 } = was && was.from <= from && from <= indexOf(was.through) ? was : { through: place, indexes: [] };
  if (through === channel.end && !channel.owner) return undefined; // a change of verdicts leaves the end where it is
  try {
    const { messages } = await call("GET", `/channels/${channel.id}/messages?limit=${SIFT_PAGE}&after=${encodeURIComponent(through)}`);
    const news = messages.filter(({ change, position }) => change && !changes.includes(position)).map(({ position }) => position);
    const met = [...changes.filter((position) => indexOf(position) >= from), ...news];
    if (news.length > 0 && through !== place) return sifted.set(channel.id, { from, through: place, indexes: [], changes: met });
    const found = messages.filter(({ repeat, void: isVoid, erased, author }) => repeat || isVoid || erased || author === self);
    return sifted.set(channel.id, {
      mentionAt: indexOf(messages.findLast(({ mentioned, repeat }) => mentioned && !repeat)?.position ?? mentionAt),
      from, changes: met, through: messages.at(-1)?.position ?? through,
      indexes: [...indexes.filter((index) => index > from), ...found.map(({ position }) => indexOf(position))],
    });
  } catch (error) {
    if (!positionLost(error)) throw error;
    if (through === place) { // the mark itself is of another log, such as the one before a rejoin
      checked.delete(channel.id);
      lost.set(channel.id, `${place} ${channel.end}`);
    }
    return sifted.delete(channel.id);
  }
}

let turn = 0; // so that busy channels do not keep the others waiting

/** Goes on looking for the messages of these channels that are no news. self is the node's key. */
export async function sift(channels, self) {
  for (let [left, until] = [channels.length, performance.now() + SIFT_MS]; left > 0 && performance.now() < until; left--) {
    await siftIn(channels[turn++ % channels.length], self);
  }
}
