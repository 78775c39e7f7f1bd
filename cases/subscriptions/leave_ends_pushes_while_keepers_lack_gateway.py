#!/usr/bin/env python3
"""Bob has subscribed. The keepers run without --push-gateway for a while, and he leaves meanwhile. Then they have it again.
Right (P6): he gets no push. With `resume` he had paused and resumes meanwhile, and must be pushed (P1). With `control` they keep the flag."""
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
    def device():
        (d := Node(net, "--key-file", key).start().join(ann)).ok("POST", "/sync?by=keepers")
        return d
    def pushed(topic):
        began = now()
        if not kept(ann, ann.send("news")):
            raise RuntimeError("a message was not kept")
        return bool(until(lambda: gateway.taken(topic, began), 25))
    RESUME, flags = "resume" in sys.argv, fleet.flags
    def restart(flags):
        fleet.flags = flags
        for k in fleet.keepers:
            k.proc.terminate(), k.proc.wait(), fleet.start(k), sleep(4)
    gateway.subscribe(bob := device(), "bob"), RESUME and bob.ok("POST", "/pause")
    restart(flags if CONTROL else ())
    bob.ok("POST", "/resume") if RESUME else bob.ok("DELETE", "")
    sleep(3), restart(flags), bob.ok("POST", "/v1/node/sleep")
    return (got := pushed("bob")) == RESUME, f"pushed: {got}"

launch(case, 170)
