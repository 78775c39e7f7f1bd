#!/usr/bin/env python3
"""At 20% loss, one keeper after another is cut off for 7 s. The next is cut 3 s after the last was healed, and once the fleet's status has every seat ready.
Right (docs/keepers.md): the other two go on, and end a sync. With `control` the next is cut only 15 s after."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann), kept(ann, ann.send("hello")), net.loss(20)
    def ready():
        statuses = [k["status"] for k in json.loads(fleet.command("status", "--json"))["keepers"]]
        return all(s and s["ready"] == s["seats"] for s in statuses) and statuses
    for keeper in (fleet.keepers * 2)[:3 if "control" in sys.argv else 5]:
        if not (statuses := until(ready, 30)):
            raise RuntimeError("the fleet did not get ready")
        net.isolate("cut", keeper), sleep(7)
        if ann.call("POST", "/sync?wait=15&by=keepers")[0] != 204:
            return False, f"with only keeper {keeper.n} cut off, no sync ended in 15 s; all had been ready, with {[len(s['silent']) for s in statuses]} silent siblings"
        net.heal("cut"), sleep(15 if "control" in sys.argv else 3)
    return True, "every sync ended"

launch(case)
