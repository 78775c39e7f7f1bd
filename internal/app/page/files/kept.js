// What the browser keeps for all tabs, across reloads. Each record is an item of its own, so that two tabs never
// overwrite each other's.

function shelf(kind) {
  const prefix = `${kind}:`;
  return {
    get: (id) => JSON.parse(localStorage.getItem(prefix + id)),
    set: (id, value) => localStorage.setItem(prefix + id, JSON.stringify(value)),
    delete: (id) => localStorage.removeItem(prefix + id),
    all: () => Object.keys(localStorage).filter((item) => item.startsWith(prefix)).map((item) => JSON.parse(localStorage.getItem(item))).filter(Boolean),
  };
}

/** By the start of a key, the whole key of each member whom the user has mentioned. */
export const mentioned = shelf("mentioned");

/** By channel, what is in the composer: {channel, title, key, text, answers, quote, quoted, restored}. Each edit draws a new key. */
export const drafts = shelf("draft");

/** By key, drafts that were sent and that the node has yet to save, with {name, node, device, at, written, trouble, code, refused}. */
export const unsent = shelf("unsent");

/** By channel, the position of the last message that the user has seen. An earlier version stored only its index. */
export const read = shelf("read");

/** By channel, that message's {id, position}. A restored node gives it another position, which only its ID can tell. */
export const lastSeen = shelf("seen");

/** By ID, messages that were sent from this browser and lie after the user's place: {id, key, channel, index}. */
export const own = shelf("own");

/** By channel, which of the messages after the user's place are no news: {from, through, indexes, changes}. */
export const sifted = shelf("sifted");

/** By channel, the ID of the user's last message, if the node was behind when it saved that. */
export const early = shelf("early");

/** By owned channel, whether the user was a moderator when they were last told of their role. */
export const moderates = shelf("moderates");

/** By channel, the key of its fleet of keepers. The node no longer names a fleet that is banned. */
export const fleets = shelf("fleet");
