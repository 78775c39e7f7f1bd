#!/usr/bin/env python3
"""No fault. A fleet has five keepers, and a pass allows 10 channels on each. An app attaches channels until 25 have been tried.
Right (docs/keepers.md): no keeper has more than 10 of them, and a channel whose attach was refused is not stored or charged. With `control` the fleet has three keepers."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, ann = Fleet(net), Node(net).start()
    for _ in range(0 if "control" in sys.argv else 2):
        address = fleet.enrol(k := Node(net))
        fleet.start(k), fleet.command("add", address)
    text, taken = fleet.command("pass", "--account", "app", "--channels", "10"), 0
    for _ in range(25):
        taken += ann.create().call("PUT", "/fleet", {"fleet": text}, timeout=40)[0] == 204
        sleep(0.5)
    sleep(10)
    held = [k["status"]["channels"] for k in json.loads(fleet.command("status", "--json"))["keepers"]]
    return max(held) <= 10 and sum(held) == 3 * taken, f"{taken} attaches succeeded; the keepers have {held} channels, which is {sum(held) / 3:g} in all"

launch(case)
