#!/usr/bin/env python3
"""The node runs in a tab in the background. The site's data is cleared, and the app loads at once in a second tab, as after "clear and reload" or a Clear-Site-Data header.
The user goes back to the first tab, and writes while offline. Both must happen within two seconds, which a busy machine may miss.
So in the last two of four rounds the first tab shows a dialog meanwhile. With `control` the second tab loads 4 s later.
Right (docs/browser.md): once the folder is deleted, every call fails with `storage_lost` within seconds, before anything more is called saved."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from tabs import *

# Resolves once the package has looked for its folder, which it does every second or two. It only picks the moment.
AFTER_A_LOOK = """new Promise((resolve) => {
    const { prototype } = FileSystemDirectoryHandle, { getFileHandle } = prototype;
    prototype.getFileHandle = function (...args) {
        prototype.getFileHandle = getFileHandle;
        return getFileHandle.apply(this, args).finally(resolve);
    };
})"""


def case(net):
    site, browser = Site(net), Browser(net)
    ann = Native(net).start().create().keep(site)
    for round in range(1, 5):
        first = Tab(browser).join(ann.invite())
        first.js("channel.send('before').then(({ id }) => channel.waitKept(id))")
        second = Tab(browser)
        browser.cdp("Target.activateTarget", targetId=second.target), sleep(6)
        first.js(AFTER_A_LOOK)
        if dialog := round > 2 and "control" not in sys.argv:
            first.cdp("Page.enable"), first.js("void setTimeout(alert)")
            if not until(lambda: any(e["method"] == "Page.javascriptDialogOpening" and e["sessionId"] == first.session for e in browser.events), 5):
                raise RuntimeError("no dialog opened")
        second.cdp("Storage.clearDataForOrigin", origin=SITE, storageTypes="all")
        sleep(4 * ("control" in sys.argv))
        second.load()
        opened = second.js("outcome(start(), 8000)").partition(":")[0]
        if dialog:
            first.cdp("Page.handleJavaScriptDialog", accept=True)
        site.line.down = True
        site.line.cut(), sleep(10)
        browser.cdp("Target.activateTarget", targetId=first.target)
        sent = first.js("outcome(channel.send('after'), 8000)").partition(":")[0]
        print(f"round {round}: the second tab's open gave {opened}, and the first tab's send {sent}")
        first.close(), second.close()
        site.line.down = False
        if sent == "ok":
            sleep(1)
            again = Tab(browser).join(ann.invite())
            texts = again.js("channel.sync().then(() => sleep(5000)).then(() => channel.page()).then((page) => page.map((m) => m.text))")
            return "after" in texts, f"in round {round} a send was called saved 10 s after the deletion; after a reload the log has {set(texts)}, and Ann has {set(ann.texts())}"
        if sent != "storage_lost":
            raise RuntimeError(f"the send gave {sent}")
        sleep(1)
    return True, "each send after a deletion failed with storage_lost"


build(), launch(case)
