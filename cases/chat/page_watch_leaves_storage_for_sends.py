#!/usr/bin/env python3
"""Bob has written 1,000 messages in each of 28 owned channels, and his page has shown them. He goes on writing in the page.
Right (G8; docs/page.md names no such limit): each line is sent. With `control` the channels have no owner."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from page import *

def case(net):
    bob, options = Node(net).start(), {} if "control" in sys.argv else {"owner_key": "11" * 32}
    ids = [bob.create(name=f"c{i}", **options).channel for i in range(29)]
    def write(channel):
        for i in range(1000):
            bob.ok("POST", f"/v1/channels/{channel}/messages", b"hello")
    [t.join() for t in [net.spawn(write, channel) for channel in ids[:-1]]]
    page = Page(bob)
    for i in range(28):
        page.js("""(async () => {
            const rows = () => document.querySelectorAll('#log article').length, pause = () => new Promise((r) => setTimeout(r, 20));
            [...document.querySelectorAll('#channels .name')].find((e) => e.textContent == 'c%d').click();
            for (let had = 0, end = Date.now() + 12000; rows() < 1000 && Date.now() < end; await pause())
                if (rows() > had) { had = rows(); for (let n = had; n < 1000 && had == 100; n += 100) document.querySelector('#earlier').click(); }
        })()""" % i)
    page.choose("c28")
    used = lambda: page.js("Object.entries(localStorage).flat().join('').length")
    for i in range(130):
        page.say(f"line {i}")
        if not until(lambda: bob.status()["messages"] > i, 8, 0.02):
            page.open(), page.choose("c28"), page.say("after a reload"), sleep(2)
            return bob.status()["messages"] > i, f"line {i} is not sent, nor one after a reload: {page.text('#notice')!r}; the storage has {used()} characters"
    return True, f"all lines are sent; the storage has {used()} characters"

launch(case, 178)
