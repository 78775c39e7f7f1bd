#!/usr/bin/env python3
"""Bob resumes a channel while he is offline, and his clock is two minutes fast. Ann writes. His app is closed, and opened with the network back and the clock corrected. It wakes once, and reads nothing.
Right (docs/visits.md): her message, which came after the Resume, is pushed. With `control` his clock is always right."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from clock import shift_clock
from sleep_gateway import Mock

CONTROL = "control" in sys.argv

def case(net):
    gateway = Mock(net)
    fleet, ann, key = Fleet(net, "--push-gateway", Mock.url), Node(net).start().create(), net.folder + "/bob.pem"
    fleet.attach(ann), kept(ann, ann.send("welcome")), sh("openssl", "genpkey", "-algorithm", "ed25519", "-out", key)
    def device():
        (d := Node(net, "--key-file", key).start().join(ann)).ok("POST", "/sync?by=keepers")
        return d
    def pushed(topic):
        began = now()
        if not kept(ann, ann.send("news")):
            raise RuntimeError("a message was not kept")
        return bool(until(lambda: gateway.taken(topic, began), 25))
    gateway.subscribe(bob := device(), "bob"), bob.ok("POST", "/pause"), bob.ok("POST", "/v1/node/sleep"), net.isolate("out", bob)
    shift_clock(bob.proc, 0 if CONTROL else 120), bob.ok("POST", "/resume"), sleep(1)
    assert kept(ann, ann.send("news"))
    sleep(5)
    bob.flags += ("--asleep",)
    bob.proc.terminate(), bob.proc.wait(), bob.start()
    sent = lambda: int(open(f"/proc/{bob.proc.pid}/net/snmp").read().split("Udp: ")[2].split()[3])
    before = sent()
    net.heal("out")
    if sleep(20) or sent() > before:
        return False, f"opened asleep, it sent {sent() - before} datagrams"
    bob.ok("POST", "/wake"), sleep(1), bob.ok("POST", "/v1/node/sleep")
    return (got := bool(until(lambda: gateway.taken("bob"), 40))), f"pushed: {got}"

launch(case, 170)
