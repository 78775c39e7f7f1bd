#!/usr/bin/env python3
"""Bob subscribes, makes a backup, and pauses the channel. He restores the backup, where it is not paused, syncs, and even calls Resume.
Right (P1; docs/visits.md: Resume brings pushes back): he is pushed. With `control` he has not paused. With `paused` the backup is of a pause that he then ended: he pauses again, and must get no push."""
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
    PAUSED = "paused" in sys.argv
    gateway.subscribe(bob := device(), "bob"), PAUSED and bob.ok("POST", "/pause"), sleep(2)
    (c := bob.dial(20)).request("GET", "/v1/node/backup", headers={"Authorization": "Bearer " + bob.token})
    backup = c.getresponse().read()
    CONTROL or bob.ok("POST", "/resume" if PAUSED else "/pause")
    bob.kill(), shutil.rmtree(bob.dir), os.mkdir(bob.dir, 0o700), subprocess.run(["tar", "-xmC", bob.dir], input=backup, check=True), bob.start()
    bob.ok("POST", "/wake"), bob.ok("POST", "/sync?by=keepers", timeout=40), bob.ok("POST", "/pause" if PAUSED else "/resume"), sleep(5), bob.ok("POST", "/v1/node/sleep")
    return (got := pushed("bob")) != PAUSED, f"paused: {bob.status()['paused']}, owed: {bob.status()['owed']}, pushed: {got}"

launch(case, 170)
