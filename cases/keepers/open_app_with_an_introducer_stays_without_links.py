#!/usr/bin/env python3
"""An app wakes and stays open in 30 silent kept channels that have an introducer. No other member is awake, and nothing fails.
With `fresh` the keepers are restarted while it sleeps. With `control` the channels have no introducer.
Right (a link to a keeper brings nothing that a working session does not): after 100 s it has no links."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from reported import *

def case(net):
    fleet, phone = Fleet(net), Node(net, "--no-tunnel").start()
    options = {} if CONTROL else {"introducers": introducer(Node(net))}
    for _ in range(30):
        fleet.attach(phone.create(**options))
    phone.ok("POST", "/v1/node/sync?wait=60", timeout=70), sleep(3), rest(phone)
    for keeper in fleet.keepers * ("fresh" in sys.argv):
        keeper.proc.terminate(), keeper.proc.wait(), fleet.start(keeper), sleep(4)
    sleep(30), wake(phone)
    got, seen = bytes_between(fleet.keepers, phone), []
    for _ in range(10):
        sleep(10)
        seen.append(sum(n.get("linked", True) for c in phone.ok("GET", "/v1/channels")["channels"] for n in c["neighbours"]))
    return not seen[-1], f"its links, every 10 s: {seen}; the keepers sent it {sum(got().values()) // 1000} KB"

launch(case)
