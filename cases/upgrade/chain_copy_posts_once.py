#!/usr/bin/env python3
"""SKEIN FIRST_RELEASE THIRD_RELEASE (cbd3bc4, c127f9f). A member's folder is copied under the first release, as docs/upgrading.md says.
All upgrade to the third, where the member sends under a key, and then to SKEIN. Its disk is lost and the copy is put back.
It syncs, has the message in its log, and the app retries the key.
Right: there is one message, and the retry returns its ID or is refused with it. With `control` the message is sent under SKEIN."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    new, (first, third), control = net.binary, map(os.path.abspath, sys.argv[2:4]), "control" in sys.argv
    def upgrade(binary):
        net.binary = binary
        for n in nodes:
            n.proc.terminate(), n.proc.wait(), n.start()
        linked(nodes)
    def pay():
        assert a.state(id := a.send("pay invoice 7", "invoice-7"), wait=30) == "confirmed"
        return id
    net.binary = first
    a, b, c = nodes = net.members(3)
    chatter(a, 3, readers=[b, c])
    a.proc.terminate(), a.proc.wait(), shutil.copytree(a.dir, a.dir + ".copy")
    upgrade(third)
    id = control or pay()
    upgrade(new)
    id = pay() if control else id
    a.kill(), shutil.rmtree(a.dir), os.rename(a.dir + ".copy", a.dir), a.start()
    a.ok("POST", "/sync?wait=40", timeout=50)
    assert a.has(id)
    sleep(5)
    status, reply = until(lambda: (r := a.post("pay invoice 7", "invoice-7"))[0] != 429 and r, 90)
    assert until(lambda last=a.send("afterwards"): b.has(last), 40)
    count = sum(base64.b64decode(m["payload"]) == b"pay invoice 7" for m in b.log())
    named = id in json.dumps(reply)
    return named and count == 1, f"the retry gave {status}, naming the first ID: {named}; another member has the text {count} times"

launch(case)
