#!/usr/bin/env python3
"""A phone's folder is copied under the first release (the second argument). All three members upgrade, and the phone writes. It is then put back
to the copy, on another network. Later another member is backed up and restored, with everybody online.

Right: its recovery ends after about 40 s.
Wrong: it waits until GiveUp for the name that the phone took at its first upgrade. With `control` the phone keeps its address."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    new, net.binary = net.binary, os.path.abspath(sys.argv[2])
    server, ann, phone = nodes = net.members(3)
    chatter(server, 3, readers=nodes), sleep(3)
    for n in nodes:
        n.proc.terminate(), n.proc.wait()
    shutil.copytree(phone.dir, phone.dir + ".copy")
    net.binary = new
    linked([n.start() for n in nodes]), chatter(phone, 3, readers=nodes), sleep(3)
    phone.kill(), shutil.rmtree(phone.dir), os.rename(phone.dir + ".copy", phone.dir)
    if "control" not in sys.argv:
        phone.ip = "10.20.0.99"
        net.inside(phone.ns, lambda: sh("sh", "-c", f"ip addr flush dev eth0; ip addr add {phone.ip}/24 dev eth0"))
    phone.start().ok("POST", "/sync", timeout=40), sleep(15)
    net.inside(ann.ns, lambda: sh(net.binary, "backup", "--dir", ann.dir, ann.dir + ".tar"))
    ann.kill(), shutil.rmtree(ann.dir), os.mkdir(ann.dir, 0o700), sh("tar", "-xf", ann.dir + ".tar", "-C", ann.dir), ann.start()
    until(lambda: not ann.status().get("recovering"), 70, 1)
    status, reply = ann.post("hello", "k")
    return status == 200, f"with {len(ann.status()['neighbours'])} of 2 members linked, a send gave {status} {reply.get('error', '')[-130:]}"

launch(case)
