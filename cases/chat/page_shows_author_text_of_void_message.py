#!/usr/bin/env python3
"""Bob's node has an age limit. He writes in the page while it sleeps, and has been muted and unmuted meanwhile. He closes the page, and the node wakes after the limit has passed.
Right (docs/page.md: "Edit it to send it again"): the row "Not sent, or withdrawn" has his text. With `control` there is no age limit."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *
from page import Page

def case(net):
    ann, bob = club(net, 2)
    CONTROL or bob.join(ann, retain_seconds=10)
    page = Page(bob)
    bob.ok("POST", "/v1/node/sleep")
    assert set_role(ann, bob, "reader", keep=[]) == set_role(ann, bob, "writer") == 204
    page.say("my long text"), sleep(2), page.close(), sleep(12)
    bob.ok("POST", "/v1/node/wake"), chatter(ann, 8, rate=1), page.open(), sleep(3)
    return "my long text" in (row := page.text("#voided article")), f"the row is {row!r}"

launch(case)
