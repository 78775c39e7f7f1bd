#!/usr/bin/env python3
"""Two members that are online and reach the introducer must find each other, however many others have paused the channel.

67 nodes share six quiet channels and an introducer, and each has one more channel that keeps it online. In each of the six, one member
sends and stays online, and all the others pause that channel. After 45 s one of them, which lacks the message, resumes.
The network is sound, and no address changes.

Right: in every channel it has the message within 60 s. It takes a few seconds if the others are offline altogether.
Wrong: it has no neighbour for minutes, since the introducer calls the paused members awake.

usage: holder_is_found_among_paused_members.py SKEIN [control]     control leaves out the further channel, so that those who pause fall silent
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    host = Node(net)
    net.inside(host.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", host.ip + ":7000"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    nodes, channels = [Node(net, "--introducer", host.ip + ":7000").start() for _ in range(67)], []
    for _ in range(6):
        invite = nodes[0].create().invite()
        channels.append("/v1/channels/" + nodes[0].channel)
        for n in nodes[1:]:
            n.join(invite), sleep(0.03)
    if "control" not in sys.argv:
        [n.ok("POST", "/v1/channels", {"name": "another"}) for n in nodes]
    sleep(45)
    some = random.sample(nodes[1:], 12)
    trials = list(zip(channels, some[:6], some[6:]))
    for c, author, reader in trials:
        reader.ok("POST", c + "/pause"), sleep(0.3)
        id = author.ok("POST", c + "/messages", b"news")["id"]
        if author.ok("GET", f"{c}/messages/{id}?wait=15")["state"] != "confirmed":
            raise RuntimeError("the message was not confirmed")
    for n in nodes:
        [n.ok("POST", c + "/pause") for c, author, _ in trials if n is not author]
    sleep(45)
    [reader.ok("POST", c + "/resume") for c, _, reader in trials]
    began, took = now(), {}
    def look():
        for c, _, reader in trials:
            if reader.ok("GET", c)["messages"]:
                took.setdefault(c, round(now() - began))
        return len(took) == len(trials)
    until(look, 150, 1)
    return len(took) == len(trials) and max(took.values()) <= 60, "the message came after " + ", ".join(
        f"{took[c]} s" if c in took else f"over 150 s ({len(reader.ok('GET', c)['neighbours'])} neighbours)" for c, _, reader in trials)

launch(case, 400)
