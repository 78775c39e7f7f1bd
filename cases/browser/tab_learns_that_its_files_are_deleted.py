#!/usr/bin/env python3
"""Two tabs share a node. The browser deletes the site's file systems, and none of its other data, as a cleaning extension may ask it to.
Right (docs/browser.md, "The folder is deleted while a tab is open"): within a few seconds every call fails with `storage_lost`, and after a reload `open` gives a new node.
With `control` the browser deletes all of the site's data."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from tabs import *


def case(net):
    site, browser = Site(net), Browser(net)
    ann = Native(net).start().create().keep(site)
    tabs = [Tab(browser).join(ann.invite()) for _ in range(2)]
    tabs[0].js("channel.send('before').then(({ id }) => channel.waitConfirmed(id))"), sleep(2)
    tabs[0].cdp("Storage.clearDataForOrigin", origin=SITE, storageTypes="all" if "control" in sys.argv else "file_systems"), sleep(5)
    sends = [tab.js("outcome(channel.send('after'), 25000)").partition(":")[0] for tab in tabs]
    for tab in tabs:
        tab.load()
    opened = tabs[0].js("outcome(start())")
    return sends == ["storage_lost"] * 2 and opened == "ok", f"the tabs' sends gave {sends}, and after both had reloaded, open gave {opened}"


build(), launch(case)
