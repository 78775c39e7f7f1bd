// Drafts quote the messages that they answer. No such copy may outlast a text that a moderator has removed.

import { call, postOf } from "./api.js";
import { restore } from "./composer.js";
import { drafts, unsent } from "./kept.js";
import { quoteOf } from "./rows.js";

/**
 * Returns what a moderator has left in place of a post's text, or undefined if that stands. The log need not have the post.
 * @param {string} channel
 * @param {{post: string, author: string, under?: string}} quoted
 */
export async function removalOf(channel, { post, author, under }) {
  const { verdicts: [verdict] } = await call("POST", `/channels/${channel}/verdicts`, { body: JSON.stringify({ messages: [{ post, author, under }] }) });
  return verdict.erased || verdict.void ? postOf(verdict) : undefined;
}

/** Returns the post that a draft answers, as it may be shown now, unless the node cannot tell. */
const questionOf = ({ channel, answers, quoted }) =>
  call("GET", `/channels/${channel}/messages/${encodeURIComponent(answers)}`)
    .then((message) => (message.post ? postOf(message) : undefined), console.debug)
    .then((post) => post ?? (quoted && removalOf(channel, quoted)))
    .catch(console.debug);

/** Takes the stored quotations of these channels' messages anew from the node. */
export async function requote(channels) {
  for (const [shelf, idOf] of [[drafts, ({ channel }) => channel], [unsent, ({ key }) => key]]) {
    for (const draft of shelf.all().filter(({ channel, answers }) => answers && channels.some(({ id, owner }) => id === channel && owner))) {
      const question = await questionOf(draft);
      const [now, quote] = [shelf.get(idOf(draft)), question && quoteOf(question)];
      if (!quote || now?.answers !== draft.answers || now.quote === quote) continue;
      shelf.set(idOf(draft), { ...now, quote });
      restore();
    }
  }
}
