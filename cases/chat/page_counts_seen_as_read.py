#!/usr/bin/env python3
"""A user opens a channel at the first of 40 unread messages, sends a line, scrolls through them all, and watches 3 more arrive. Needs chromium.
Right (page.md: the number is of messages that have not been on the screen): none is unread. With `control` the user sends nothing."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
from page import Page

def case(net):
    me = Node(net).start().create(name="quiet").create(name="main")
    peer = Node(net).start().join(me)
    chatter(peer, 5, readers=[me])
    page = Page(me)
    page.choose("main"), page.choose("quiet"), chatter(peer, 40, readers=[me]), sleep(2), page.choose("main")
    if "control" not in sys.argv:
        page.say("hello"), sleep(2)
    for y in range(0, 5000, 150):
        page.js(f"document.querySelector('#scroller').scrollTop = {y}"), sleep(0.15)
    chatter(peer, 3, readers=[me]), sleep(3)
    return page.unread() == "Skein", f"every message has been on the screen, and the title is {page.unread()!r}"

launch(case)
