// Everything that a member wrote reaches the page through element(), as text and never as markup.

export const $ = (id) => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

export const button = (className, onclick, ...children) => Object.assign(element("button", className, ...children), { type: "button", onclick });

/** Holds a member's words inside a sentence of ours, so that their direction does not reorder it. */
export const isolated = (text) => element("bdi", "", text);

const drawn = new WeakMap();

/** Gives parent a child for each item, unless the items are as before: redrawing takes the focus and selection away. */
export function list(parent, items, draw) {
  const shape = JSON.stringify(items);
  if (drawn.get(parent) === shape) return;
  drawn.set(parent, shape);
  parent.replaceChildren(...items.map(draw));
}

/** Sets an element's text, and hides it if there is none. */
export function say(id, text) {
  $(id).hidden = !text;
  if ($(id).textContent !== (text || "")) $(id).textContent = text || "";
}

/** The first digits of a key. They follow every name, since anyone may choose any name. */
export const short = (key) => key.slice(0, 6);

/** Trims a name, and returns "" for one that would show as a blank. */
export const legible = (name) => (/[^\s\p{Cc}\p{Default_Ignorable_Code_Point}\u2800]/u.test(name) ? name.trim() : "");

export const nameOf = (channel) => legible(channel.name) || short(channel.id);

const graphemes = new Intl.Segmenter();

/** Shortens text to whole characters as a reader sees them: an emoji may be many code points. */
export function clip(text, characters, mark = "…") {
  for (const { index } of graphemes.segment(text)) if (characters-- === 0) return text.slice(0, index) + mark;
  return text;
}

export function avatar(key, name) {
  const made = element("span", "avatar", clip(name || key, 1, "").toUpperCase());
  made.style.setProperty("--hue", parseInt(short(key), 16) % 360);
  return made;
}

export const plural = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
