#!/usr/bin/env python3
"""An introducer, a public member, and two phones behind symmetric NAT, each linked to the public one. One phone is restored from a backup.
Everybody stays online, and messages flow between the phones.

Right: the recovery ends once every known member has been compared with, and at least 40 s have passed, so the phone sends again (U5, N5).
control: the NATs are ordinary ones."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    host = Node(net)
    net.inside(host.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", host.ip + ":7000"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    public, a, b = [Node(net, "--introducer", host.ip + ":7000") for _ in range(3)]
    ports = "" if "control" in sys.argv else "chain p { type nat hook postrouting priority 100; oifname eth0 ip protocol udp masquerade to :20000-60000 fully-random; };"
    for n in (a, b):
        net.inside(n.ns, lambda: sh("nft", "-f", "-", text="table ip n { chain i { type filter hook input priority 0; iifname eth0 ip protocol udp ct state new drop; }; %s }" % ports))
    public.start().create(), a.start().join(public), b.start().join(public), chatter(a, 3, readers=[a, b, public]), sleep(3)
    net.inside(a.ns, lambda: sh(net.binary, "backup", "--dir", a.dir, a.dir + ".tar"))
    a.kill(), shutil.rmtree(a.dir), os.mkdir(a.dir, 0o700), sh("tar", "-xf", a.dir + ".tar", "-C", a.dir), a.start()
    began, word = now(), b.send("I am here")
    ok = until(lambda: not a.status()["recovering"], 130, 1)
    return ok, f"after {now() - began:.0f} s it has the other phone's new message: {a.has(word)}; a send gives {a.post('back')}"

launch(case)
