#!/usr/bin/env python3
"""Bob has subscribed. Offline, he discards the channel, makes a backup and restores it. Then he is online and awake.
Right (P6, C10: a backup opens like a folder that lost power): he gets no push. With `control` he is only killed and started."""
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
    gateway.subscribe(bob := device(), "bob"), net.isolate("out", bob), bob.ok("DELETE", "?discard=true")
    (c := bob.dial(20)).request("GET", "/v1/node/backup", headers={"Authorization": "Bearer " + bob.token})
    backup = c.getresponse().read()
    bob.kill()
    if not CONTROL:
        shutil.rmtree(bob.dir), os.mkdir(bob.dir, 0o700), subprocess.run(["tar", "-xmC", bob.dir], input=backup, check=True)
    bob.start(), net.heal("out"), sleep(15)
    return not (got := pushed("bob")), f"pushed after the Discard: {got}"

launch(case, 170)
