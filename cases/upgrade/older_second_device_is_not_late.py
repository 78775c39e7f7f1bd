#!/usr/bin/env python3
"""SKEIN SEVENTH_RELEASE. Ann's tablet was made with `skein new-device` by that release. All upgrade. Her phone writes three lines offline.
The tablet's folder is restored from its backup (or with `rejoin` it leaves and joins again, or with `plain` it only writes its first line), and it writes. The phone comes back.
Right (docs/promises.md): the phone's lines are concurrent ones of another device, and nobody marks them Late.
With `control` this build makes the tablet."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from backups import *
def case(net):
    new = net.binary
    if "control" not in sys.argv: net.binary = os.path.abspath(sys.argv[2])
    phone, cy = pair = net.members(2)
    chatter(phone, 3, readers=pair), sleep(2)
    tablet = Node(net); os.mkdir(tablet.dir, 0o700), sh("tar", "-xf", backup(phone), "-C", tablet.dir)
    tablet.channel = cy.channel; tablet.new_device().start()
    def write(text):
        assert (id := until(lambda: tablet.post(text, text)[1].get("id"), 90)) and until(lambda: cy.has(id), 30), "the tablet could not write"
    if "plain" not in sys.argv: write("tablet here")
    assert until(lambda: not tablet.status().get("recovering"), 90)
    sleep(2); net.binary = new
    for n in (phone, cy, tablet): n.kill(), n.start()
    sleep(3)
    if "rejoin" in sys.argv:
        invite = cy.invite(); tablet.ok("DELETE", ""); sleep(4); tablet.join(invite)
    elif "plain" not in sys.argv:
        tar = backup(tablet); tablet.kill(), restore(tablet, tar, cy.channel)
    assert until(lambda: not tablet.status().get("recovering"), 90)
    phone.ok("POST", "/v1/node/sleep")
    lines = [phone.send(f"from the train {i}") for i in range(3)]
    sleep(1), write("from the sofa"), phone.ok("POST", "/v1/node/wake")
    assert until(lambda: cy.has(lines[-1]) and tablet.has(lines[-1]), 60)
    marked = [sum(bool(m.get("late")) for m in n.log()) for n in (cy, tablet, phone)]
    return not any(marked), f"Cy, the tablet and the phone have {marked} messages marked late"
launch(case, 300)
