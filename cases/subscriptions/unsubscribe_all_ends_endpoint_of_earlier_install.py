#!/usr/bin/env python3
"""Bob reinstalls his app, keeps his key, joins again and subscribes with an empty endpoint. Then he calls UnsubscribeAll.
Right (docs/visits.md): the first call spares the old endpoint, which may be a second device's, and after the second no push comes.
With `leave` he also leaves after the second call. With `control` he keeps his folder, so that the first call is enough."""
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
    gateway.subscribe(bob, "a"), sleep(2), bob.kill()
    CONTROL or shutil.rmtree(bob.dir)
    bob.start().join(ann).ok("POST", "/sync?by=keepers")
    bob.ok("PUT", "/subscription", {"endpoint": ""}), sleep(3), bob.ok("POST", "/v1/node/sleep")
    spared = pushes("a")
    bob.ok("POST", "/v1/node/wake"), bob.ok("PUT", "/subscription", {"endpoint": "", "all_devices": True})
    if "leave" in sys.argv:
        bob.ok("DELETE", "")
    sleep(3), bob.ok("POST", "/v1/node/sleep")
    ended = pushes("a")
    return (spared == 0) == CONTROL and ended == 0, f"the old endpoint got {spared} pushes after an empty endpoint, and {ended} after UnsubscribeAll"

launch(case)
