#!/usr/bin/env python3
"""A ban overtakes a message, so a chat gets that as void. The moderator then keeps it, with a second call.
Right (docs/abuse.md: read it again and show it as late): the chat shows it. With `control` it is kept before the chat starts."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    mod = Node(net).start().create(owner_key="11" * 32)
    sam, host = Node(net).start().join(mod), Node(net)
    linked([mod, sam]), chatter(sam, 1, readers=[mod]), sleep(2)
    mute = lambda how: mod.ok("PUT", f"/members/{sam.key}", {"role": "reader", how: [mod.log()[0]["post"]]})
    mute("drop")
    if "control" in sys.argv:
        mute("keep")
    chat = net.inside(host.ns, lambda: subprocess.Popen([net.binary, "chat", "--dir", host.dir, "--follow", mod.invite()], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True))
    sleep(5), mute("keep"), sleep(2), mod.send("later"), sleep(3), chat.terminate()
    if "later" not in (shown := chat.communicate()[0]):
        raise RuntimeError("the chat got nothing")
    return shown.count("chatter0") == 1, f"the chat showed {shown!r}"

launch(case)
