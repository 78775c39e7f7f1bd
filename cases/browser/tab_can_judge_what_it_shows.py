#!/usr/bin/env python3
"""A tab reads an owned channel through the npm package, and stores each entry, as an app does. It keeps little history, so a spammer's post is trimmed from its log.
A moderator then hides that post, and the tab gets a `change` that names the spammer.
Right (docs/abuse.md, "In your app"; web/src/messages.ts, "check what you show of them"): the app can ask `POST /verdicts` about the stored entry, and learns that it is void.
With `control` the app reads the log through `node.fetch`, and not through `channel.messages`."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from tabs import *


def case(net):
    site, ann, eve = Site(net), Native(net).start(), Native(net).start()
    ann.create(owner_key=os.urandom(32).hex()).keep(site)
    invite = ann.ok("POST", "/invites", {"role": "writer"})["invite"]
    spam = eve.join(invite).ok("POST", "/sync") or eve.ok("POST", "/messages", b"spam")
    tab = Tab(Browser(net))
    tab.js("start()"), tab.js("void (window.channel = await node.join(%s, { retainBytes: 1 << 20 }))", invite)
    tab.js("void (async () => { window.entries = []; for await (const entry of channel.messages()) entries.push(entry) })()")
    if not until(lambda: tab.js("entries.some((entry) => entry.text == 'spam')"), 30):
        raise RuntimeError("the tab did not get the post")
    stored = tab.js("(({ payload, ...rest }) => rest)(entries.find((entry) => entry.text == 'spam'))")
    if "control" in sys.argv:
        stored = next(m for m in tab.js("(await node.fetch(%s)).json()", f"/v1/channels/{ann.channel}/messages")["messages"] if m.get("id") == spam["id"])
    lookup = lambda: tab.js("(await node.fetch(%s)).json()", f"/v1/channels/{ann.channel}/messages/{spam['id']}")
    for i in range(200):
        ann.state(ann.send(payload(str(i), 50_000)), 10)
        if "post" not in lookup():
            break
    else:
        raise RuntimeError("the post was not trimmed")
    ann.ok("PUT", "/members/" + eve.key, {"role": "none", "drop": [spam["post"]]})
    if not until(lambda: tab.js("entries.some((entry) => entry.kind == 'change' && entry.keys.includes(%s))", eve.key), 30):
        raise RuntimeError("the tab got no change")
    asked = {"messages": [{name: stored[name] for name in ("post", "author", "under") if name in stored}]}
    reply = tab.js("(await node.fetch(%s, { method: 'POST', body: %s })).json()", f"/v1/channels/{ann.channel}/verdicts", json.dumps(asked))
    return "verdicts" in reply and reply["verdicts"][0]["void"], f"the entry has {sorted(stored)}; /verdicts gave {reply}; /messages/ID gave {lookup()}"


build(), launch(case)
