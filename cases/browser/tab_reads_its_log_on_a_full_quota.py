#!/usr/bin/env python3
"""A tab has only read in a channel so far. The site then has no quota left. The user's first message fails with `full`, and she reloads the page.
Right (docs/browser.md, "The quota is full"): the node still opens, and its log can be read. With `control` she sends nothing."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from tabs import *


def case(net):
    site, tab = Site(net), Tab(Browser(net))
    ann = Native(net).start().create().keep(site)
    tab.join(ann.invite())
    for i in range(20):
        last = ann.send(f"hello {i}")
    ann.state(last, 10), tab.js("channel.sync()"), sleep(3)
    tab.quota(1)
    if "control" not in sys.argv and not (sent := tab.js("outcome(channel.send('my first message'))")).startswith("full"):
        raise RuntimeError("the send gave " + sent)
    tab.load()
    opened = tab.js("outcome(start())")
    read = opened == "ok" and tab.js("node.channel(%s).then((channel) => channel.page()).then((page) => page.length, (e) => `${e.code}: ${e.message}`)", ann.channel)
    return read == 20, (f"open gave {opened}; node.channels() has {tab.js('window.node?.channels().then((all) => all.length)')}; reading gave {read}; "
                        f"names with no stored file: {[name.replace(ann.channel, 'ID') for name, size in tab.files().items() if size is None]}")


build(), launch(case)
