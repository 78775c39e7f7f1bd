// @ts-check
// The names that a channel's keys go by. A name is whatever an author puts in a message, and the latest one counts.

import { call, heightOf, positionLost, postOf } from "./api.js";

const PAGE = 500; // messages read at a time
const MOST_READ = 50_000; // a search goes no further back, since many members never write

/** @typedef {{id: string, author: string, position: string, change?: object}} Entry */

export class Names {
  #channel;
  /** @type {Map<string, {name: string, height: number}>} */
  #known = new Map();
  /** @type {Set<string>} the keys whose latest named message the search has passed */
  #found = new Set();
  /** @type {string | undefined} where the search goes on, or nothing once it is over */
  #before = "end";
  #read = 0;

  /** @param {string} channel its ID */
  constructor(channel) { this.#channel = channel; }

  /** @param {string} key */
  get(key) { return this.#known.get(key)?.name; }

  /**
   * Returns a message's post. A removed one has lost its name, and takes the last that its author has used.
   * @param {{author: string, erased?: boolean, void?: boolean}} message
   */
  postOf(message) { return message.erased || message.void ? { ...postOf(message), name: this.get(message.author) ?? "" } : postOf(message); }

  /**
   * Notes the name in a message, unless a later message of its author has given one. One author's messages rise in height.
   * @param {{id: string, author: string}} message
   * @param {string} name
   */
  learn({ id, author }, name) {
    const height = heightOf(id);
    if (name && height >= (this.#known.get(author)?.height ?? 0)) this.#known.set(author, { name, height });
  }

  /**
   * Reads the log backwards from its end until it has met a name for each of these keys. It yields after each page.
   * @param {string[]} keys
   * @param {AbortSignal} signal
   */
  async *search(keys, signal) {
    while (this.#before && keys.some((key) => !this.#found.has(key))) {
      /** @type {{messages: Entry[]}} */
      const { messages } = await call("GET", `/channels/${this.#channel}/messages?before=${encodeURIComponent(this.#before)}&limit=${PAGE}`, { signal })
        .catch((error) => (positionLost(error) ? { messages: [] } : Promise.reject(error)));
      for (const message of messages.filter(({ change }) => !change)) {
        const { name } = postOf(message);
        this.learn(message, name);
        if (name) this.#found.add(message.author);
      }
      this.#read += messages.length;
      this.#before = this.#read < MOST_READ ? messages[0]?.position : undefined;
      yield;
    }
  }
}
