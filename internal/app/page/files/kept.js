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

/** By channel, what is in the composer: {channel, title, key, text, answers, quote}. Each edit draws a new key. */
export const drafts = shelf("draft");

/** By key, drafts that were sent and that the node has yet to save, with {name, node, at, tried, trouble, refused}. */
export const unsent = shelf("unsent");

/** By channel, the index of the last message that the user has seen. */
export const read = shelf("read");
