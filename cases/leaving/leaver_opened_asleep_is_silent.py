#!/usr/bin/env python3
"""Bob writes and leaves while his node sleeps. Later it is twice opened with --asleep, and gets no call. Right (V8): it sends nothing. With `control` he does not leave."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from sleep_gateway import Mock

CONTROL = "control" in sys.argv

def case(net):
    gateway = Mock(net)
    fleet, ann, key = Fleet(net, "--push-gateway", Mock.url), Node(net).start().create(), net.folder + "/bob.pem"
    fleet.attach(ann), kept(ann, ann.send("welcome")), sh("openssl", "genpkey", "-algorithm", "ed25519", "-out", key)
    bob = Node(net, "--key-file", key).start().join(ann)
    bob.ok("POST", "/sync?by=keepers")
    def pushes(topic):
        """Counts those that three messages bring."""
        began = now()
        for _ in range(3):
            if not kept(ann, ann.send("news")):
                raise RuntimeError("a message was not kept")
            sleep(3)
        until(lambda: gateway.taken(topic, began), 20)
        return len(gateway.taken(topic, began))
    gateway.subscribe(bob, "a"), bob.ok("POST", "/v1/node/sleep"), bob.send("bye")
    CONTROL or bob.ok("DELETE", "")
    sleep(12)
    sent, counts = lambda: int(open(f"/proc/{bob.proc.pid}/net/snmp").read().split("Udp: ")[2].split()[3]), []
    bob.flags += ("--asleep",)
    for _ in range(2):
        before = sent()
        bob.kill(), bob.start(), sleep(4), counts.append(sent() - before)
    return not any(counts), f"the starts sent {counts} datagrams"

launch(case)
