# A channel that the static page made during an outage never got its fleet

- **Found by** a tester, which was a model. The dialog showed an error, the channel appeared all the same, and a member who joined later got nothing.
- **Cause.** The page created the channel, tried to attach the fleet for 8 s, and remembered nothing. Escape or a reload had the same effect.
- **Fix.** The page notes the channel before it makes it, and any open tab goes on attaching until the keepers have it or the channel is left. The note is in the Cache API, since Chromium writes `localStorage` only seconds later. Until the ID is known, the note has the name and the node's other channels. Storing the request to repeat it would have stored the owner's key.
- **Tests.** `TestWebChatPageHasAChannelKeptThatItMadeDuringAnOutage`, and `cases/browser/static_page_has_each_channel_kept.py`.
