#!/usr/bin/env python3
"""A tab chats, and is reloaded once. The browser is then killed and started again, up to four times. Its profile is on a disk of 2 GB, which is all but empty.
Right (docs/browser.md: after a kill, "Retry unfinished sends with their keys"): the node opens, and saves the next message. With `quit` the browser is closed in order, which fails too.
With `control` the disk has 100 GB, so that the 4.29 GB which Chromium wrongly counts fit into the quota.
With `noreload` there is no reload."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from tabs import *


def case(net):
    profile = net.folder + "/disk"
    os.mkdir(profile), sh("mount", "-t", "tmpfs", "-o", "size=100g" if "control" in sys.argv else "size=2g", "none", profile)
    site, browser = Site(net), Browser(net, profile)
    ann = Native(net).start().create().keep(site)
    tab, usages = Tab(browser).join(ann.invite()), []
    reopen = lambda: tab.js("outcome(start().then(async () => { [window.channel] = await node.channels(); }))")
    def chat(seconds):
        end, result = now() + seconds, "ok"
        while now() < end and result == "ok":
            result = tab.js("outcome(channel.send('x'.repeat(2000)))")
            sleep(0.1)
        return result
    for turn in range(4):
        chat(3)
        if "noreload" not in sys.argv:
            tab.load(), reopen(), chat(3)
        (browser.cdp("Browser.close", wait=0), browser.proc.wait(20)) if "quit" in sys.argv else browser.kill()
        browser = Browser(net, profile)
        tab = Tab(browser)
        result = reopen()
        result = chat(2) if result == "ok" else result
        usages.append(round(tab.cdp("Storage.getUsageAndQuota", origin=SITE)["usage"] / 1e6))
        if result != "ok":
            break
    later = ""
    if result != "ok":
        browser.cdp("Browser.close", wait=0), browser.proc.wait(20)
        tab = Tab(Browser(net, profile))
        later = f"; after an orderly restart an open gave {reopen()!r} and a send {chat(1)!r}; destroy gave "
        later += repr(tab.js("outcome(node.close().then(() => skein.destroy()))")) + ", and a new node " + repr(tab.js("outcome(start().then(() => node.create('x')))"))
    return result == "ok", f"{sys.argv[2:]} the site's usage in MB after each start was {usages}, with {shutil.disk_usage(profile).free >> 20} MB of the disk free; a send gave {result!r}{later}"


build(), launch(case)
