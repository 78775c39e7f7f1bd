#!/usr/bin/env python3
"""A spammer posts five times in a channel that the page does not have open. A moderator then bans it and erases all that it wrote.
Right (docs/abuse.md: an app shows no void message): the page counts none as unread. With `control` the page is closed until after the ban."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from page import *

def case(net):
    mod = Node(net).start().create(name="club", owner_key="11" * 32)
    sam, bob = Node(net).start().join(mod), Node(net).start().create(name="other").join(mod)
    linked([mod, sam, bob]), chatter(mod, 1, readers=[bob])
    page = Page(bob)
    page.choose("club"), page.choose("other")
    if "control" in sys.argv:
        page.close()
    chatter(sam, 5, readers=[mod, bob]), sleep(4), mod.ok("PUT", f"/members/{sam.key}", {"role": "none", "redact": True}), sleep(2)
    if "control" in sys.argv:
        page.open()
    sleep(8)
    return page.unread() == "Skein", f"10 s after the ban the title is {page.unread()!r}"

launch(case)
