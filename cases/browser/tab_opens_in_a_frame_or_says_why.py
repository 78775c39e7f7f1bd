#!/usr/bin/env python3
"""The app runs in a frame of another site: with the browser's defaults, with the data of third parties blocked, and with all sites' data blocked.
Right (docs/browser.md, "Errors"): `open` succeeds and a line is sent, or it rejects with a `SkeinError` that has a listed code, such as `unsupported`.
With `control` nothing is blocked."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from tabs import *

SETTINGS = {"defaults": {}} if "control" in sys.argv else {
    "defaults": {}, "third parties blocked": {"profile": {"cookie_controls_mode": 1}}, "all data blocked": {"profile": {"default_content_setting_values": {"cookies": 2}}}}


def case(net):
    site, ann, results = Site(net), Native(net).start().create(), {}
    ann.keep(site)
    for name, preferences in SETTINGS.items():
        os.makedirs(folder := f"{net.folder}/{name}/Default")
        with open(folder + "/Preferences", "w") as f:
            json.dump(preferences, f)
        browser = Browser(net, os.path.dirname(folder))
        tab = Tab(browser)
        tab.cdp("Page.navigate", url="http://localhost:7420/"), sleep(2)
        tab.js("void document.body.append(Object.assign(document.createElement('iframe'), {src: %s}))", SITE + "/")
        frames = until(lambda: [t for t in browser.cdp("Target.getTargets")["targetInfos"] if t["type"] == "iframe"], 10)
        tab.session = browser.cdp("Target.attachToTarget", targetId=frames[0]["targetId"], flatten=True)["sessionId"]
        assert until(lambda: tab.js("!!window.skein && top !== self"), 20)
        results[name] = tab.js("""start().then(() => node.join(%s)).then(async (c) => c.waitKept((await c.send("hello")).id)).then(() => "ok",
            (e) => `${e instanceof skein.SkeinError ? "SkeinError " + e.code : e.name}: ${e.message}`)""", ann.invite())
        browser.kill()
    return all(r == "ok" or r.startswith("SkeinError") for r in results.values()), str(results)


build()
launch(case)
