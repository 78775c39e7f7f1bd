// @ts-check
// A mention is written "@name#1a2b3c". Anybody can take any name, so the start of the key says who is meant.

import { short } from "./dom.js";
import { mentioned } from "./kept.js";

const MENTION = /@[^\s@#]*#([0-9a-f]{6})(?![0-9a-f])/g;

/**
 * Returns the text that mentions a member.
 * @param {string} key
 * @param {string} name
 */
export function mentionOf(key, name) {
  mentioned.set(short(key), key);
  return `@${name.replace(/[\s@#]+/g, "_")}#${short(key)}`;
}

/** @type {Map<string, string | null>} by the start of a key, the author whom the page has shown, or null if there were several */
const authors = new Map();

/**
 * Lets a typed or pasted mention find an author.
 * @param {string} key
 */
export function noteAuthor(key) {
  const known = authors.get(short(key));
  authors.set(short(key), known === undefined || known === key ? key : null);
}

/**
 * Returns the keys of the members that a text mentions, each once, and the mentions that fit nobody.
 * @param {string} text
 */
export function mentionedIn(text) {
  const found = [...text.matchAll(MENTION)].map(([written, start]) => ({ written, key: mentioned.get(start) ?? authors.get(start) }));
  return { keys: [...new Set(found.map(({ key }) => key).filter(Boolean))], unknown: found.filter(({ key }) => !key).map(({ written }) => written) };
}
