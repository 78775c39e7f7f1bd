// @ts-check
// A mention is written "@name#1a2b3c". Anybody can take any name, so the start of the key says who is meant.

import { short } from "./dom.js";
import { mentioned } from "./kept.js";

const MENTION = /@[^\s@#]*#([0-9a-f]+)/g;

/**
 * Returns the text that mentions a member.
 * @param {string} key
 * @param {string} name
 */
export function mentionOf(key, name) {
  mentioned.set(short(key), key);
  return `@${name.replace(/[\s@#]+/g, "_")}#${short(key)}`;
}

/**
 * Returns the keys of the members that a text mentions, each once.
 * @param {string} text
 */
export function mentionedIn(text) {
  const keys = [...text.matchAll(MENTION)].map(([, start]) => mentioned.get(start));
  return [...new Set(keys.filter((key) => key !== null))];
}
