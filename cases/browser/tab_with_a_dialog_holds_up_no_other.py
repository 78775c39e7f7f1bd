#!/usr/bin/env python3
"""Two windows share a node. The second shows a `confirm` dialog, which the user leaves open. She reloads the first, which ran the node.
Right (docs/browser.md, "Tabs"): the reloaded page opens the node and sends. With `control` there is no dialog."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from tabs import *


def case(net):
    site, browser = Site(net), Browser(net)
    invite = Native(net).start().create().keep(site).invite()
    first, second = Tab(browser, newWindow=True).join(invite), Tab(browser, newWindow=True).join(invite)
    second.cdp("Page.enable")
    if "control" not in sys.argv:
        second.js("void setTimeout(() => confirm('Delete this draft?'))")
    sleep(1), first.load()
    sent = first.js("outcome(window.sending = start().then(() => node.channels()).then(([channel]) => channel.send('hello')), 40000)")
    if sent == "ok":
        return True, "the page opened and sent"
    second.cdp("Page.handleJavaScriptDialog", accept=False)
    return False, f"after 40 s the open {sent}; once the dialog was closed it gave {first.js('outcome(sending)')}"


build(), launch(case)
