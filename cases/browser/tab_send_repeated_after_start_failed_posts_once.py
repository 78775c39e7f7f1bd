#!/usr/bin/env python3
"""One tab sends a row of messages with the default keys. The tab that runs the node crashes while the site is out of reach for 3 s, so the takeover cannot load its worker.
The app repeats each send that fails with `start_failed`, as docs/browser.md says. This is done up to eight times. With `control` the site stays in reach.
Right (docs/browser.md, "Tabs"): through a takeover no message is lost or repeated."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from tabs import *

WRITE = """void (window.writing = (async (round) => {
    window.stop = false;
    for (let n = 0; !window.stop; n++) {
        for (let sent; (sent = await outcome(channel.send(`${round} ${n}`), 60000)) !== "ok"; window.failures = (window.failures ?? 0) + 1) {
            if (!sent.startsWith("start_failed")) throw new Error(sent);
        }
    }
})(%s))"""


def case(net):
    site, browser = Site(net), Browser(net)
    ann = Native(net).start().create().keep(site)
    for round in range(1, 9):
        leader = Tab(browser).join(ann.invite())
        writer = Tab(browser).join(ann.invite())
        writer.js(WRITE, round), sleep(1 + random.random())
        browser.cdp("Network.clearBrowserCache", writer.session)
        site.down, site.refused = "control" not in sys.argv, 0
        leader.crash(), sleep(3)
        site.down = False
        writer.js("(window.stop = true, writing)"), writer.js("channel.send('end').then(({ id }) => channel.waitKept(id))")
        failures = writer.js("window.failures ?? 0")
        ann.ok("POST", "/sync", timeout=40), leader.close(), writer.close()
        if twice := [text for text, count in collections.Counter(ann.texts()).items() if count > 1 and text != "end"]:
            return False, f"in round {round}, after {failures} sends failed with start_failed, Ann got {twice} twice, with no mark"
        if not site.refused and "control" not in sys.argv:
            raise RuntimeError("no takeover failed")
    return True, "Ann got each message once"


build(), launch(case)
