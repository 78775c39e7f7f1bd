// Everything that a member wrote reaches the page through element(), as text and never as markup.

export const $ = (id) => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

/** The first digits of a key. They follow every name, since anyone may choose any name. */
export const short = (key) => key.slice(0, 6);

export function avatar(key, name) {
  const made = element("span", "avatar", [...(name || key)][0].toUpperCase());
  made.style.setProperty("--hue", parseInt(short(key), 16) % 360);
  return made;
}

export const plural = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;

/** Shows an error, or none, above the room. */
export function report(error) {
  $("problem").hidden = !error;
  if (!error) return;
  const hints = {
    unauthorized: 'This page needs the node\'s token. Open the link that "skein status" prints.',
    [undefined]: "The node does not answer. Trying again…",
  };
  $("problem").textContent = hints[error.code] ?? error.message;
  $("problem").dataset.code = error.code ?? "";
}
