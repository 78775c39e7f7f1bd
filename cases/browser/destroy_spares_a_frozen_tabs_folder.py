#!/usr/bin/env python3
"""A tab has the folder open with the account's key, has saved a message offline, and is frozen in the background. In another tab the user logs out, and the app calls `destroy`. The first tab then thaws.
Right (docs/browser.md, `locked`; web/src/node.ts: "It fails with "locked" while any tab has it open"): `destroy` fails with `locked`. If it does succeed, the key must not come back into the site's storage.
With `control` the first tab is not frozen."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from tabs import *


def case(net):
    site, browser = Site(net), Browser(net)
    ann, first, second = Native(net).start().create().keep(site), Tab(browser), Tab(browser)
    key = first.js("start({ key: new Uint8Array(32).fill(7) })")
    first.js("void (window.channel = await node.join(%s))", ann.invite()), first.js("channel.sync()")
    site.line.down = True
    site.line.cut(), first.js("channel.send('written offline')")
    if "control" not in sys.argv:
        first.freeze()
    sleep(2)
    destroyed = second.js("outcome(skein.destroy())")
    if destroyed.startswith("locked"):
        return True, "destroy gave " + destroyed
    first.freeze(False), sleep(5)
    closed, site.line.down = first.js("node.closed.reason?.code"), False
    first.close()
    kept = second.js("start()") == key  # the next person opens the app with no key
    return False, (f"destroy gave {destroyed}; the thawed tab ended with {closed}; the others {'have' if until(lambda: ann.texts(), 5) else 'lack'} the saved message; "
                   f"an open with no key after the logout {'has the old account key' if kept else 'has a new key'}")


build(), launch(case)
