// @ts-check
// How many messages wait at the keepers for each channel that is far behind. They count as unread before they have come.

import { call, indexOf } from "./api.js";
import { sifted } from "./kept.js";
import { farBehind } from "./preview.js";
import { readUpTo } from "./unread.js";

/** @typedef {import("./preview.js").Channel & {start: string, end: string}} Channel */

const EVERY_MS = 5000;
const WAIT_SECONDS = 3;

/** @type {Map<string, number>} by channel that is catching up, the index that its log will reach once it has those messages */
const ends = new Map();
/** @type {Map<string, number>} by channel, an index by which its log has a mention of the user that was among them, or Infinity until it has come */
const mentions = new Map();
let askedAt = -Infinity;

/**
 * Forgets what was to come, as after a skip.
 * @param {string} id the channel's
 */
export function forgetSummary(id) {
  ends.delete(id);
  mentions.delete(id);
}

/** @type {(channel: Channel) => number} the index up to which the page knows of the mentions in the log */
const lookedThrough = (channel) => Math.max(indexOf(readUpTo(channel)), indexOf(sifted.get(channel.id)?.through ?? 0));

/**
 * Asks again, if that is due. Once a channel has been far behind, it is counted until it has caught up.
 * @param {Channel[]} channels
 */
export async function refreshSummaries(channels) {
  for (const channel of channels.filter(({ catching_up: catchingUp }) => !catchingUp)) {
    ends.delete(channel.id);
    if (lookedThrough(channel) >= indexOf(channel.end)) mentions.delete(channel.id);
  }
  const counted = channels.filter((channel) => farBehind(channel) || ends.has(channel.id));
  if (counted.length === 0 || performance.now() - askedAt < EVERY_MS) return;
  askedAt = performance.now();
  /** @type {{summaries: {channel: string, new?: number, mentions?: string[], code?: string}[]}} */
  const { summaries } = await call("GET", `/summaries?wait=${WAIT_SECONDS}`);
  /** @type {{channels: Channel[]}} */
  const later = await call("GET", "/channels");
  for (const { id, end } of counted) {
    const [summary, now] = [summaries.find(({ channel }) => channel === id), later.channels.find((channel) => channel.id === id)];
    if (!summary || summary.code || !now) continue;
    // The count was taken at some moment between the two statuses. The last total stands if it fits that.
    const [least, most] = [end, now.end].map((position) => indexOf(position) + (summary.new ?? 0));
    ends.set(id, Math.max(least, Math.min(most, ends.get(id) ?? 0)));
    if (summary.mentions) mentions.set(id, Infinity);
    else if (mentions.get(id) === Infinity) mentions.set(id, indexOf(now.end));
  }
}

/**
 * Until there is a summary, the node's own estimate serves.
 * @param {Channel} channel
 */
export function stillToCome(channel) {
  const end = ends.get(channel.id);
  if (end === undefined) return farBehind(channel) ? channel.behind : 0;
  return channel.catching_up ? Math.max(0, end - indexOf(channel.end)) : 0;
}

/** @type {(channel: Channel) => boolean} */
export const mentionToCome = (channel) => (mentions.get(channel.id) ?? 0) > lookedThrough(channel);
