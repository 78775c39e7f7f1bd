#!/usr/bin/env python3
"""A user has read 50 messages in the page. With the page closed, the node leaves the channel and joins it again from now, and 40 new messages come. Needs chromium.
Right: the page counts them as unread. With `control` the page stays open, in another channel."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
from page import Page

def case(net):
    me = Node(net).start().create(name="quiet").create(name="main")
    peer = Node(net).start().join(me)
    chatter(peer, 50, readers=[me])
    page = Page(me)
    page.choose("main"), page.choose("quiet")
    if "control" not in sys.argv:
        page.close()
    me.ok("DELETE", ""), until(lambda: not me.ok("GET", "/v1/node")["leaving"], 20), chatter(peer, 20), sleep(3)
    me.join(peer, from_now=True), me.ok("POST", "/sync"), sleep(4)
    for i in range(40):
        last = peer.send(f"new {i}")
    if not until(lambda: me.has(last), 20):
        raise RuntimeError("the messages did not come")
    page.open(), sleep(3)
    shown = int("0" + page.text("#channels .unread"))
    return shown >= 40, f"40 messages have never been on the screen, and the page counts {shown} unread"

launch(case)
