#!/usr/bin/env python3
"""Two members keep 4 s of history, and one writes five messages a second. A phone with a limit is killed for 12 s and runs for 9 s, again and again.

Right (retention.md: time adds up over restarts, stays of 7 s will do, and a member that trimming outruns waits only once): it gives up
what was trimmed, and within 14 stays reads some of what was written while it was online (R1).
Wrong: it gives up one old gap in each stay, never the one that its parked messages wait for, and reads nothing.

usage: restarting_phone_passes_trimmed_history.py SKEIN [control]     control: the phone sleeps, and is not killed
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    author = Node(net).start().create(retain_seconds=4)
    other, phone = Node(net).start().join(author, retain_seconds=4), Node(net).start().join(author, retain_bytes=10_000_000)
    linked([author, other, phone]), chatter(author, 3, readers=[phone])
    net.spawn(chatter, author, 10_000, 20, (), 5), sleep(1)
    away, back = phone.kill, phone.start
    if "control" in sys.argv:
        away, back = lambda: phone.ok("POST", "/v1/node/sleep"), lambda: phone.ok("POST", "/v1/node/wake")
    seen = []
    for stay in range(14):
        away(), sleep(12), back(), sleep(9)
        seen.append(phone.status())
        if not seen[0]["parked"]:
            raise RuntimeError("the phone met no gap")
        if seen[-1]["messages"] > seen[0]["messages"]:
            return True, f"the phone read on in stay {stay + 1}"
    return False, f"after 14 stays the phone has read nothing new; gaps given up by each: {[s['skipped'] for s in seen]}; {phone.brief()}"

launch(case, 330)
