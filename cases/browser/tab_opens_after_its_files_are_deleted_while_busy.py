#!/usr/bin/env python3
"""One tab sends without pause (`creates`: and makes channels). The browser deletes the site's file systems alone. The tab gets `storage_lost`, and the user reloads it. Up to five rounds.
Right (docs/browser.md, Storage: "Reload the page"): `open` then gives a node. With `control` the node is idle. With `all` all the site's data is cleared."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from tabs import *


def case(net):
    site, browser = Site(net), Browser(net)
    invite, tab = Native(net).start().create().keep(site).invite(), Tab(browser)
    for turn in range(5):
        tab.join(invite)
        "control" in sys.argv or tab.js("void (async () => { for (;;) { await channel.send('y'.repeat(2000)); if (%s) await node.create('z'); } })().catch(() => {})", "creates" in sys.argv)
        sleep(1.3), tab.cdp("Storage.clearDataForOrigin", origin=SITE, storageTypes="all" if "all" in sys.argv else "file_systems"), sleep(3)
        told = tab.js("node.closed.reason?.code")
        tab.load()
        result = tab.js("outcome(start(), 20000)")
        if result != "ok":
            held = tab.js("navigator.locks.query().then(({ held }) => held.map(({ name }) => name.split(':')[2]))")
            tab.load()
            again = tab.js("outcome(start(), 8000)")
            tab.close(), sleep(2)
            return False, f"{sys.argv[2:]} round {turn}: the tab got {told}; after a reload open gave {result!r}, with the locks {held}; after another {again!r}; in a new tab, with that one closed, {Tab(browser).js('outcome(start(), 8000)')!r}"
        tab.js("node.close()")
    return True, f"{sys.argv[2:]} it opened in all five rounds"


build(), launch(case, 100)
