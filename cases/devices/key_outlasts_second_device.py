#!/usr/bin/env python3
"""A phone and a laptop have one key, and each joined by invite. The phone is backed up, and later restored. It sends under a key, which is confirmed. Then it is restored from
the same backup again (with `rejoin`: restored only now, and it had left and joined again instead), and the app retries. Right (E7, E9): the retry returns the first ID.
With `control` the laptop has a key of its own."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    key = ("--key-file", net.folder + "/key.pem")
    sh("openssl", "genpkey", "-algorithm", "ed25519", "-out", key[1])
    server = Node(net).start().create()
    phone, laptop = Node(net, *key).start().join(server), Node(net, *key * ("control" not in sys.argv)).start().join(server)
    linked([server, phone, laptop]), chatter(phone, 3, readers=[server, laptop]), sleep(4)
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
