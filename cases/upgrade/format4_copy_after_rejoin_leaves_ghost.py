#!/usr/bin/env python3
"""A phone's folder is copied under a80de10 (the second argument), and all upgrade. The phone leaves, joins again and writes.
It is then put back to the copy, on another network. Later another member is backed up and restored, with everybody online.

Right: its recovery ends after about 40 s.
Wrong: it waits until GiveUp for the name that the phone had after joining again. With `control` the phone does not leave."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    new, net.binary = net.binary, os.path.abspath(sys.argv[2])
    server, ann, phone = nodes = net.members(3)
    chatter(server, 3, readers=nodes), sleep(2)
    moved = Node(net)
    phone.kill(), shutil.copytree(phone.dir, moved.dir), phone.start()
    net.binary = new
    for n in nodes:
        n.kill(), n.start()
    linked(nodes), sleep(2)
    if "control" not in sys.argv:
        phone.ok("DELETE", ""), sleep(4), phone.join(server)
    linked(nodes), chatter(phone, 3, readers=nodes), phone.kill()
    moved.channel = phone.channel
    moved.start().ok("POST", "/sync", timeout=40), sleep(5)
    net.inside(ann.ns, lambda: sh(net.binary, "backup", "--dir", ann.dir, ann.dir + ".tar"))
    ann.kill(), shutil.rmtree(ann.dir), os.mkdir(ann.dir, 0o700), sh("tar", "-xf", ann.dir + ".tar", "-C", ann.dir), ann.start()
    until(lambda: not ann.status().get("recovering"), 60, 1)
    status, reply = ann.post("hello", "k")
    return status == 200, f"with {len(ann.status()['neighbours'])} of 2 members linked, a send gave {status} {reply.get('error', '')[-130:]}"

launch(case)
