#!/usr/bin/env python3
"""An always-on server, an introducer and three sleeping phones. The introducer is frozen for 60 s, and goes on. The server is never cut off. The phones
then wake one at a time, give Sync 5 s, and sleep.
Right (Y6; bd7c819 does so): the server, which has missed nothing, ends those calls. With `control` the introducer stays up.
With `restart` it is killed, and loses its lists. The server must then allow 40 s for members that it has never met, and end every call that begins 40 s after the first, at which it hears of the return."""
import os, signal, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

NAT = "table ip nat { chain i { type filter hook input priority 0; iifname eth0 ct state new drop; }; }"

def case(net):
    restarts = "restart" in sys.argv
    intro, server, phones = Node(net), Node(net), [Node(net) for _ in range(3)]
    introduce = lambda: net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    proc, server.flags = introduce(), ("--advertise", server.ip + ":7000")
    server.start().create(introducers=[intro.ip + ":7400"])
    for p in phones:
        net.inside(p.ns, lambda: sh("nft", "-f", "-", text=NAT)), p.start().join(server).ok("POST", "/sync")
    chatter(server, 3, readers=[server, *phones]), server.ok("POST", "/sync")
    for p in phones:
        p.ok("POST", "/v1/node/sleep")
    if "control" not in sys.argv:
        proc.kill() if restarts else proc.send_signal(signal.SIGSTOP)
    sleep(60)
    if "control" not in sys.argv:
        introduce() if restarts else proc.send_signal(signal.SIGCONT)
    back = now()
    sleep(10)
    results, due, early, first = [], [], [], now()
    for p in phones * (4 if restarts else 3):
        p.ok("POST", "/v1/node/wake")
        began, status = now(), p.call("POST", "/sync?wait=" + ("15" if "long" in sys.argv else "5"))[0]
        results.append((status, p.local.headers.get("Skein-Synced-By"), round(now() - began, 1)))
        if began - first >= 40 if restarts else len(results) > 3:
            due.append(results[-1])
        if restarts and now() - back < 40:
            early.append(results[-1])
        p.ok("POST", "/v1/node/sleep"), sleep(2)
    return len(due) >= 4 and not any(r[1] == "neighbours" for r in early) and all(r[:2] == (204, "neighbours") for r in due), f"status, basis and seconds of the syncs: {results}"

launch(case)
