#!/usr/bin/env python3
"""Two phones reach only a server. The second joins after the server's backup, while the first is online. The first goes to sleep, and the second confirms a message
and is switched off for 70 s. The server is restored from the backup, and the first wakes.
Right: the retry under the key leaves one message. With `control` the phones can reach each other."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    (server, sleeper), holder = net.members(2), Node(net).start()
    if "control" not in sys.argv:
        net.cut("nat", [sleeper], [holder])
    chatter(server, 3, readers=[sleeper]), sleep(2)
    net.inside(server.ns, lambda: sh(net.binary, "backup", "--dir", server.dir, server.dir + ".tar"))
    holder.join(server), sleep(8), sleeper.ok("POST", "/v1/node/sleep")
    first = server.send("pay invoice 7", "invoice-7")
    if server.state(first, wait=30) != "confirmed":
        raise RuntimeError("the message was not confirmed")
    holder.kill(), server.kill(), shutil.rmtree(server.dir), os.mkdir(server.dir, 0o700), sh("tar", "-xf", server.dir + ".tar", "-C", server.dir)
    sleeper.ok("POST", "/v1/node/wake"), server.start()
    back = net.spawn(lambda: (sleep(70), holder.start()))
    again = until(lambda: server.post("pay invoice 7", "invoice-7")[1].get("id"), 150)
    back.join()
    return again == first, f"the retry returned {'the same' if again == first else 'another'} ID"

launch(case)
