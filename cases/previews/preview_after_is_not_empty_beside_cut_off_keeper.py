#!/usr/bin/env python3
"""Bob has previewed the newest page. One keeper is then cut off from its siblings and from Ann, but not from Bob. Ann writes two messages, which the other two keep. Ten seconds later Bob asks
five times for what follows his page. Each keeper has its turn. In the control the keeper is cut off from Bob too.
Right (docs/previews.md): each call gives the two messages, or fails with stale_position so that the app calls Latest. An empty page says that there is no news."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from summaries import *


def case(net: Net) -> tuple[bool, str]:
    fleet, ann = Fleet(net), Node(net).start().create()
    fleet.attach(ann)
    say(ann, 3)
    bob, answers = sleeper(ann), collections.Counter()
    for keeper in fleet.keepers:
        net.cut("others", [bob], [k for k in fleet.keepers if k is not keeper and k is not fleet.keepers[(fleet.keepers.index(keeper) + 1) % 3]])
        positions = {bob.ok("GET", "/preview")["messages"][-1]["position"] for _ in range(10)}
        net.heal("others"), net.cut("keeper", [keeper], [k for k in fleet.keepers if k is not keeper] + [ann] + [bob] * CONTROL)
        say(ann, 2), sleep(10)
        for position in positions:
            for _ in range(5):
                status, reply = bob.call("GET", f"/preview?after={position}")
                answers[f"{len(reply['messages'])} messages" if status == 200 else reply.get("code")] += 1
        net.heal("keeper"), await_whole(fleet), sleep(3)
    return answers.keys() <= {"2 messages", "stale_position"}, f"the calls gave {dict(answers)}"


launch(case)
