// @ts-check
// How many messages wait at the keepers for each channel that is far behind. They count as unread before they have come.

import { call, indexOf } from "./api.js";
import { farBehind } from "./preview.js";

/** @typedef {import("./preview.js").Channel & {end: string}} Channel */

const EVERY_MS = 5000;
const WAIT_SECONDS = 3;

/** @type {Map<string, number>} by channel, the index that its log will reach once it has those messages */
let ends = new Map();
/** @type {Set<string>} the channels that have a mention of the user among those */
let mentioning = new Set();
let askedAt = -Infinity;

/**
 * Asks again, if that is due.
 * @param {Channel[]} channels
 */
export async function refreshSummaries(channels) {
  if (!channels.some(farBehind) || performance.now() - askedAt < EVERY_MS) return;
  askedAt = performance.now();
  /** @type {{summaries: {channel: string, new?: number, mentions?: string[]}[]}} */
  const { summaries } = await call("GET", `/summaries?wait=${WAIT_SECONDS}`);
  const counts = new Map(summaries.map((summary) => [summary.channel, summary.new ?? 0]));
  mentioning = new Set(summaries.filter(({ mentions }) => mentions).map(({ channel }) => channel));
  ends = new Map(channels.map(({ id, end }) => [id, indexOf(end) + (counts.get(id) ?? 0)]));
}

/** @type {(channel: Channel) => number} */
export const stillToCome = (channel) => (farBehind(channel) ? Math.max(0, (ends.get(channel.id) ?? 0) - indexOf(channel.end)) : 0);

/** @type {(channel: Channel) => boolean} */
export const mentionToCome = (channel) => farBehind(channel) && mentioning.has(channel.id);
