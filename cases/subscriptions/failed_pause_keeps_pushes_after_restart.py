#!/usr/bin/env python3
"""Bob pauses a channel on a full disk, which fails with 507. He frees room, and his app is killed and started. The channel is not paused.
Right (P1): he is pushed. With `control` he does not try to pause."""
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
    bob = Node(net)
    os.mkdir(bob.dir), sh("mount", "-t", "tmpfs", "-o", "size=20m,mode=700", "tmpfs", bob.dir)
    bob.start().join(ann).ok("POST", "/sync?by=keepers"), gateway.subscribe(bob, "bob"), bob.ok("POST", "/v1/node/sleep")
    subprocess.run(f"cat /dev/zero > {bob.dir}/fill", shell=True, stderr=subprocess.DEVNULL)
    assert CONTROL or bob.call("POST", "/pause")[0] == 507
    sleep(3), bob.kill(), os.remove(bob.dir + "/fill"), bob.start(), bob.ok("POST", "/resume"), sleep(4), bob.ok("POST", "/v1/node/sleep")
    return (got := pushed("bob")), f"paused: {bob.status()['paused']}, owed: {bob.status()['owed']}, pushed: {got}"

launch(case, 170)
