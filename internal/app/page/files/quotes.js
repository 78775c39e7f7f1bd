// Drafts quote the messages that they answer. No such copy may outlast a text that a moderator has removed.

import { call, postOf } from "./api.js";
import { restore } from "./composer.js";
import { drafts, unsent } from "./kept.js";
import { quoteOf } from "./rows.js";

/** Takes the stored quotations of these channels' messages anew from the node. */
export async function requote(channels) {
  for (const [shelf, idOf] of [[drafts, ({ channel }) => channel], [unsent, ({ key }) => key]]) {
    for (const draft of shelf.all().filter(({ channel, answers }) => answers && channels.some(({ id, owner }) => id === channel && owner))) {
      const question = await call("GET", `/channels/${draft.channel}/messages/${encodeURIComponent(draft.answers)}`).catch(console.debug);
      const [now, quote] = [shelf.get(idOf(draft)), question?.post && quoteOf(postOf(question))];
      if (!quote || now?.answers !== draft.answers || now.quote === quote) continue;
      shelf.set(idOf(draft), { ...now, quote });
      restore();
    }
  }
}
