#!/usr/bin/env python3
"""On the static chat page, whose config.json names a fleet, Ann makes a channel while her connection is down for 10 s. The dialog shows an error, and the channel appears in her list.
She closes the dialog. Once she is online she writes in the channel, gives Bob its invite, and closes the tab. Bob joins later.
Right (docs/browser.md: "The fleet keeps every channel that is made on the page"): Bob gets her message from the keepers. With `control` her connection stays up."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from tabs import *


def case(net):
    site = Site(net, chat=True)
    tab, bob = Tab(Browser(net)), Native(net).start()
    text = lambda selector: tab.js("[...document.querySelectorAll(%s)].filter((e) => e.checkVisibility()).map((e) => e.value || e.textContent).join('|')", selector)
    click = lambda selector: tab.js("document.querySelector(%s).click()", selector)
    if not until(lambda: text("#empty"), 30):
        raise RuntimeError("the page did not start")
    if "control" not in sys.argv:
        site.line.down = True
        site.line.cut()
    click("#create"), tab.js("document.querySelector('#create-dialog input').focus()"), tab.cdp("Input.insertText", text="lunch")
    tab.cdp("Input.dispatchKeyEvent", type="keyDown", key="Enter", text="\r"), sleep(10)
    error, site.line.down = text("#create-dialog output"), False
    tab.js("document.querySelectorAll('dialog').forEach((dialog) => dialog.close())")
    if not until(lambda: text("#channels .name") == "lunch", 10):
        return True, f"the page made no channel, and said {error!r}"
    click("#channels .name"), sleep(15), tab.js("document.querySelector('#text').focus()"), tab.cdp("Input.insertText", text="Noodles?")
    tab.cdp("Input.dispatchKeyEvent", type="keyDown", key="Enter", text="\r"), sleep(10), click("#invite")
    invite = until(lambda: text("#invite-text"), 10)
    banners = text(".banner, #state")
    tab.close(), sleep(2), bob.join(invite)
    got = until(lambda: any("Noodles?" in t for t in bob.texts()), 20)
    return got, f"the dialog said {error!r}, and later the page said {banners!r}; Bob {'has' if got else 'lacks'} the message, and his channel's fleet is {bob.status().get('fleet') and 'set'}"


build(), launch(case)
