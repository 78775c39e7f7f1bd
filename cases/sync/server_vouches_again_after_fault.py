#!/usr/bin/env python3
"""A public server, which the invite names, and three phones that wake in turn, sync for up to 5 s, and sleep. No packet is lost.
The first phone does not sleep but is killed, and so says no goodbye. They go on like that for 100 s.

Right: the last syncs succeed, since the server is up, can be reached and has everything.
Wrong: the server takes each kill for its own loss of touch, and never stays in touch for 40 s. So every sync needs 10 s. With `control` nothing is killed."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    server = Node(net)
    server.flags = ("--advertise", server.ip + ":7000")
    server.start().create()
    phones = [Node(net).start().join(server) for _ in range(3)]
    linked([server, *phones]), chatter(server, 3, readers=phones), sleep(45)
    def wake(p):
        server.send("news"), p.ok("POST", "/v1/node/wake")
        began, status = now(), p.call("POST", "/sync?wait=5")[0]
        p.ok("POST", "/v1/node/sleep")
        return status, round(now() - began, 1)
    for p in phones:
        p.ok("POST", "/v1/node/sleep")
    sleep(2)
    before = [wake(p) for p in phones]
    if any(status != 204 for status, _ in before):
        raise RuntimeError(f"the syncs failed from the start: {before}")
    after = []
    for _ in range(3):
        phones[0].ok("POST", "/v1/node/wake"), phones[0].call("POST", "/sync?wait=5")
        phones[0].ok("POST", "/v1/node/sleep") if "control" in sys.argv else phones[0].kill()
        sleep(15)
        after += [wake(p) for p in phones[1:]]
        if "control" not in sys.argv:
            phones[0].start()
    return all(status == 204 for status, _ in after[-2:]), f"the syncs gave {before} before, and {after} afterwards"

launch(case)
