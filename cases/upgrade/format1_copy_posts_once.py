#!/usr/bin/env python3
"""SKEIN FIRST_RELEASE. A member's folder is copied under the first release, as docs/upgrading.md says. It then sends under a key, and all upgrade.
Its disk is lost and the copy is put back under the new version. It syncs, has the message in its log, and the app retries the key.
Right: a message of the first release shows nothing of its key, so the retry is refused with its ID, and posts nothing.
With `control` the message is sent just after the upgrade, and the retry returns its ID."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    new, net.binary, control = net.binary, os.path.abspath(sys.argv[2]), sys.argv[-1] == "control"
    a, b, c = nodes = net.members(3)
    chatter(a, 3, readers=[b, c])
    a.proc.terminate(), a.proc.wait(), shutil.copytree(a.dir, a.dir + ".copy"), a.start(), linked(nodes)
    def pay():
        assert a.state(id := a.send("pay invoice 7", "invoice-7"), wait=30) == "confirmed"
        return id
    first = control or pay()
    net.binary = new
    for n in nodes:
        n.proc.terminate(), n.proc.wait(), n.start()
    linked(nodes)
    first = pay() if control else first
    a.kill(), shutil.rmtree(a.dir), os.rename(a.dir + ".copy", a.dir), a.start()
    a.ok("POST", "/sync?wait=40", timeout=50)
    assert a.has(first)
    answers = [until(lambda: (r := a.post("pay invoice 7", "invoice-7"))[0] != 429 and r, 90) for _ in range(3)]
    named = all(status == (200 if control else 422) and first in json.dumps(reply) for status, reply in answers)
    assert until(lambda id=a.send("afterwards"): b.has(id), 40)
    count = sum(base64.b64decode(m["payload"]) == b"pay invoice 7" for m in b.log())
    return named and count == 1, f"the retries gave {[status for status, _ in answers]}, and are accepted answers with the first ID: {named}; another member has the text {count} times"

launch(case)
