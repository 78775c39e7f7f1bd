#!/usr/bin/env python3
"""A user opens a channel at the first of 40 unread messages, sends a line, scrolls through them all, and watches 3 more arrive. Needs chromium.
Right (page.md: the number is of messages that have not been on the screen): none is unread. With `control` the user sends nothing."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

class Page:
    """The node's page in a headless Chromium, inside the node's network namespace."""
    def __init__(self, node):
        (r1, self.w), (r2, w2) = os.pipe(), os.pipe()
        self.r, self.buffer, self.count, self.session, self.node = r2, b"", itertools.count(1), None, node
        node.net.inside(node.ns, lambda: subprocess.Popen(
            ["bash", "-c", f'exec chromium --headless --no-sandbox --disable-gpu --disable-background-networking --disable-component-update --remote-debugging-pipe '
             f'--window-size=1100,700 --user-data-dir="$0" about:blank 3<&{r1} 4>&{w2}', node.dir + ".browser"],
            pass_fds=(r1, w2), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        target = self.cdp("Target.createTarget", url="about:blank")["targetId"]
        self.session = self.cdp("Target.attachToTarget", targetId=target, flatten=True)["sessionId"]
        self.open()

    def open(self):
        self.close()
        self.cdp("Page.navigate", url="http://127.0.0.1:7001/#token=" + self.node.token)
        if not until(lambda: self.text("#channels .name"), 40):
            raise RuntimeError("the page did not open")
        sleep(1)

    def close(self):
        self.cdp("Page.navigate", url="about:blank"), sleep(0.3)

    def cdp(self, method, **params):
        id = next(self.count)
        os.write(self.w, json.dumps({"id": id, "method": method, "params": params, **({"sessionId": self.session} if self.session else {})}).encode() + b"\0")
        while True:
            while b"\0" not in self.buffer:
                self.buffer += os.read(self.r, 1 << 20)
            line, self.buffer = self.buffer.split(b"\0", 1)
            if (reply := json.loads(line)).get("id") == id:
                return reply.get("result", {})

    def js(self, script):
        return self.cdp("Runtime.evaluate", expression=script, returnByValue=True, awaitPromise=True).get("result", {}).get("value")

    def text(self, selector):
        return self.js(f"[...document.querySelectorAll({selector!r})].filter(e => e.checkVisibility()).map(e => e.value || e.textContent).join('|')")

    def click(self, selector):
        self.js(f"document.querySelector({selector!r}).click()"), sleep(0.3)

    def choose(self, name):
        self.js(f"[...document.querySelectorAll('#channels .name')].find(e => e.textContent == {name!r}).click()"), sleep(1.5)

    def say(self, text):
        self.js("document.querySelector('#text').focus()")
        self.cdp("Input.insertText", text=text)
        self.cdp("Input.dispatchKeyEvent", type="keyDown", key="Enter", text="\r")

    def unread(self):
        return self.js("document.title")

def case(net):
    me = Node(net).start().create(name="quiet").create(name="main")
    peer = Node(net).start().join(me)
    chatter(peer, 5, readers=[me])
    page = Page(me)
    page.choose("main"), page.choose("quiet"), chatter(peer, 40, readers=[me]), sleep(2), page.choose("main")
    if "control" not in sys.argv:
        page.say("hello"), sleep(2)
    for y in range(0, 5000, 150):
        page.js(f"document.querySelector('#scroller').scrollTop = {y}"), sleep(0.15)
    chatter(peer, 3, readers=[me]), sleep(3)
    return page.unread() == "Skein", f"every message has been on the screen, and the title is {page.unread()!r}"

launch(case)
