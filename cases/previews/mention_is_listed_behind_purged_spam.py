#!/usr/bin/env python3
"""While Bob sleeps, Ann mentions him once. A spammer then mentions him 250 times, and his app refreshes its list of channels. A moderator purges the spammer,
and the app asks for a summary five more times in 10 s.
Right (docs/mentions.md: a summary "lists the newest 32 mentions", and `MoreMentions` means that there are over 32 or that the keeper is still reading):
it lists Ann's mention, and no more. The count is printed, and not judged. With `control` the spammer mentions nobody."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from reported import *


def case(net: Net) -> tuple[bool, str]:
    fleet, ann = Fleet(net), Node(net).start().create(owner_key="5a" * 32)
    fleet.attach(ann)
    spammer, bob = Node(net).start().join(ann), sleeper(ann)
    mention = write(ann, 1, mention=bob)[0]["id"]
    assert synced(spammer)
    write(spammer, 250, mention=None if CONTROL else bob)
    assert synced(ann) and summary(bob)["new"] == 251
    ann.ok("PUT", f"/members/{spammer.key}", {"role": "none", "redact": True}, timeout=40)
    for _ in range(5):
        sleep(2)
        told = summary(bob)
    visit(bob)
    shown = [m for m in bob.log() if "change" not in m and not m.get("void") and not m.get("erased")]
    assert [m["id"] for m in shown] == [mention] and shown[0]["mentioned"], "the purge did not leave only Ann's message"
    return told.get("mentions") == [mention] and not told.get("more_mentions"), (
        f"the summary has {len(told.get('mentions', []))} mentions, more_mentions {told.get('more_mentions', False)} and {told.get('new', 0)} new; a Sync brings one message to show, which mentions Bob")


launch(case)
