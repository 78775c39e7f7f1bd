// What the user has read, and which messages are their own and so never unread.

import { call, indexOf } from "./api.js";
import { own, read } from "./kept.js";

/** Returns the position after which a channel's messages are unread. */
export const readUpTo = ({ id, start }) => (indexOf(read.get(id)) > indexOf(start) ? read.get(id) : start);

/** Returns a function that counts a channel's unread messages. */
export function unreadCounter() {
  const sent = own.all();
  return (channel) => {
    const [from, to] = [indexOf(readUpTo(channel)), indexOf(channel.end)];
    return Math.max(0, to - from - sent.filter((m) => m.channel === channel.id && m.index > from && m.index <= to).length);
  };
}

/** Finds where the user's messages are in the logs of these channels, and forgets those that no count needs. */
export async function placeOwn(channels) {
  for (const sent of own.all()) {
    const channel = channels.find(({ id }) => id === sent.channel);
    if (!channel || sent.index <= indexOf(readUpTo(channel))) {
      own.delete(sent.id);
    } else if (!sent.index) {
      const { position, state } = await call("GET", `/channels/${channel.id}/messages/${sent.id}`);
      if (position) own.set(sent.id, { ...sent, index: indexOf(position) });
      else if (state !== "saved") own.delete(sent.id);
    }
  }
}
