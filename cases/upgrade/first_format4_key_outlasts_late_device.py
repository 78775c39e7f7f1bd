#!/usr/bin/env python3
"""A phone and a laptop have one key, and each joined by invite under 366cc61 (the second argument). The laptop runs that for a few seconds longer than the phone, and is then upgraded. The phone is backed up, restored
(with `rejoin`: leaves and joins again), sends, and is restored. Right: the retry returns the first ID. With `control` both are upgraded together."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    key = ("--key-file", net.folder + "/key.pem")
    sh("openssl", "genpkey", "-algorithm", "ed25519", "-out", key[1])
    new, net.binary = net.binary, os.path.abspath(sys.argv[2])
    server = Node(net).start().create()
    phone, laptop = (Node(net, *key).start().join(server) for _ in range(2))
    linked([server, phone, laptop]), sleep(2)
    net.binary, late = new, "control" not in sys.argv
    for n in [server, phone] + [laptop] * (not late):
        n.kill(), n.start()
    linked([server, phone]), chatter(phone, 3, readers=[server]), sleep(4)
    laptop.kill(), laptop.start(), linked([server, phone, laptop]), sleep(4)
    net.inside(phone.ns, lambda: sh(net.binary, "backup", "--dir", phone.dir, phone.dir + ".tar"))
    def restore():
        phone.kill(), shutil.rmtree(phone.dir), os.mkdir(phone.dir, 0o700), sh("tar", "-xf", phone.dir + ".tar", "-C", phone.dir), phone.start()
    def send():
        if not (reply := until(lambda: (r := phone.post("pay 10", "draft-1"))[0] != 429 and r, 80)):
            raise RuntimeError("the phone goes on recovering")
        return reply
    if "rejoin" in sys.argv:
        phone.ok("DELETE", ""), sleep(4), phone.join(server)
    else:
        restore()
    first = send()[1]["id"]
    if phone.state(first, 30) != "confirmed":
        raise RuntimeError("not confirmed")
    restore()
    status, reply = send()
    return reply.get("id") == first, f"the retry of {first[:12]} gives {status} {reply}"

launch(case)
