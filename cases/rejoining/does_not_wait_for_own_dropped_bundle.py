#!/usr/bin/env python3
"""Four new members have a round trip of 90 ms and 20% loss, and one writes 100 messages a second. The member that carries the channel leaves with Leave, and joins again
once its copy is deleted. That is tried twice in each of up to 10 such channels. Nobody is killed, and no message is lost.
Right (api.md: after joining again Send waits until the log is back to where it ended): within 60 s of each join it can send again.
With `control` the member that leaves is not the carrier."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
from line import switch

def case(net):
    writing, rounds, began, author = threading.Event(), 0, now(), None
    def write():
        while writing.wait():
            author.post("x" * 600), sleep(0.008)
    net.spawn(write)
    while rounds < 20 and now() - began < 120:
        net.heal("switch")
        nodes = net.members(4)
        author = nodes[0]
        switch(net, nodes)(0.09, 0.2)
        for _ in range(2):
            writing.set(), sleep(1)
            if not (carrier := until(lambda: next((n for n in nodes if n.status()["carrying"]), None), 5)):
                break
            author, _, other = (n for n in nodes if n is not carrier)
            leaver = other if "control" in sys.argv else carrier
            sleep(1), until(lambda: not leaver.status()["outbox"], 15), leaver.ok("DELETE", "")
            if not until(lambda: not leaver.ok("GET", "/v1/node")["leaving"], 30):
                raise RuntimeError("the member did not leave")
            writing.clear(), sleep(1), leaver.join(author)
            rounds += 1
            if not until(lambda: not leaver.status()["recovering"], 60):
                return False, (f"round {rounds}: {leaver.post('hello')}; it misses {leaver.status()['missing']}, and the last message is {author.ids()[-1]}; "
                               f"it has {leaver.brief()}; the author has {author.brief()}")
        writing.clear()
        for n in nodes:
            n.kill()
    if rounds < 8:
        raise RuntimeError("the channels had no carrier")
    return True, f"{rounds} rounds"

launch(case, 280)
