// Who is typing in the open channel.

import { call } from "./api.js";
import { $, element, isolated, list } from "./dom.js";

export const TYPING_MS = 4000; // how long a notice lasts; one is sent twice as often

const typists = new Map(); // key -> {name, timer}

function show() {
  const names = [...typists.values()].map(({ name }) => name);
  list($("typing"), names.length > 0 ? [names] : [], () => names.length > 3 ? "Several people are typing…"
    : element("span", "", ...names.flatMap((name) => [", ", isolated(name)]).slice(1), ` ${names.length > 1 ? "are" : "is"} typing…`));
}

/** Reports whether a key may only read an owned channel. Such a member can still send ephemeral messages. */
export async function isMuted(channel, key) {
  if (!channel.owner) return false;
  const previous = (BigInt(`0x${key}`) - 1n).toString(16).padStart(key.length, "0"); // the list is in the order of keys
  const { members: [member] } = await call("GET", `/channels/${channel.id}/members?limit=1&after=${previous}`);
  return member?.key === key && member.role === "reader";
}

export function began(key, name) {
  clearTimeout(typists.get(key)?.timer);
  typists.set(key, { name, timer: setTimeout(() => ended(key), TYPING_MS) });
  show();
}

export function ended(key) {
  clearTimeout(typists.get(key)?.timer);
  if (typists.delete(key)) show();
}

export const forgetTypists = () => [...typists.keys()].forEach(ended);
