#!/usr/bin/env python3
"""Another program keeps the disk that holds the browser's profile full for 15 s, while the user tries to send. Then there is room again, and she reloads the page.
Right (docs/promises.md, "No silent loss"; docs/browser.md, "Storage"): meanwhile a send fails with `full`. Once there is room, the node goes on, or at least opens after the reload.
With `control` the site's quota is full for that time, and not the disk."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from tabs import *


def case(net):
    profile = net.folder + "/small"
    os.mkdir(profile), sh("mount", "-t", "tmpfs", "-o", "size=300m", "none", profile)
    site, browser = Site(net), Browser(net, profile)
    ann = Native(net).start().create().keep(site)
    tab = Tab(browser).join(ann.invite())
    tab.js("channel.send('before').then(({ id }) => channel.waitConfirmed(id))"), sleep(2)
    tab.js("void (window.folder = await (await navigator.storage.getDirectory()).getDirectoryHandle('skein-default'))")
    def fill():
        with open(profile + "/ballast", "ab", buffering=0) as ballast:
            try:
                while "control" not in sys.argv and ballast.write(bytes(MIB)):
                    pass
                tab.quota(1)
            except OSError:
                pass
    codes, looks, end = [], set(), now() + 15
    while now() < end:
        fill()
        codes.append(tab.js("outcome(channel.send('x'.repeat(3000)))").partition(":")[0]), sleep(0.3)
        looks.add(tab.js("folder.getFileHandle('table-a').then(() => 'ok', (e) => e.name)"))
    os.remove(profile + "/ballast"), tab.quota(None), sleep(5)
    after = tab.js("outcome(channel.send('after'))")
    tab.load()
    reloaded = tab.js("outcome(start())")
    tab.close(), sleep(2)
    reopened = Tab(browser).js("outcome(start())")
    return reloaded == reopened == "ok", (f"sends on the full disk gave {list(dict.fromkeys(codes))}, and looks for table-a gave {sorted(looks)}; "
                                          f"with room, a send gave {after!r}, an open after a reload {reloaded!r}, and one in a new tab {reopened!r}")


build(), launch(case)
