#!/usr/bin/env python3
"""A user writes a line in the chat page, thinks for 8 s, and sends it. The browser is killed a second later. When it is opened again the line
is back in the composer, so the user presses Enter, and then writes a second line. Needs chromium.
Right (page.md: a draft is offered until the node saves it, and no retry posts twice): the other member gets each line once, within 30 s.
With `control` the browser is killed 75 s after the send."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
from page import Page

def kill_browser(node):
    for path in glob.glob("/proc/[0-9]*/cmdline"):  # the run has a /proc of its own
        try:
            if (node.dir + ".browser").encode() in open(path, "rb").read():
                os.kill(int(path.split("/")[2]), signal.SIGKILL)
        except OSError:
            pass
    sleep(1)
    for lock in glob.glob(node.dir + ".browser/Singleton*"):  # nobody reaps the dead browser here
        os.remove(lock)

def case(net):
    me, peer = net.members(2)
    texts = lambda: [json.loads(base64.b64decode(m["payload"]))["text"] for m in peer.log()]
    enter = lambda page: (page.js("document.querySelector('#text').focus()"), page.cdp("Input.dispatchKeyEvent", type="keyDown", key="Enter", text="\r"))
    page = Page(me)
    page.js("document.querySelector('#text').focus()"), page.cdp("Input.insertText", text="first"), sleep(8), enter(page)
    if not until(texts, 5):
        raise RuntimeError("the first line was not sent")
    sleep(75 if "control" in sys.argv else 1)
    kill_browser(me)
    page = Page(me)
    sleep(2)
    back = page.js("document.querySelector('#text').value")
    enter(page), sleep(2), page.say("second")
    ok = until(lambda: texts() == ["first", "second"], 30)
    return ok, f"the composer came back with {back!r}; the other member has {texts()}; the page shows {page.text('#unsent .fate')!r} with buttons {page.text('#unsent button')!r}"

launch(case)
