#!/usr/bin/env python3
"""inbox.py runs beside a node in a channel of three. The node is backed up, the third member then leaves the channel,
and the node is restored. The peer that has everything is in reach. The user writes a draft.
Right: nobody waits for a member that has left, so the peer gets the draft within 100 s.
With `control` the third member stays. The checkout is SKEIN_SRC, or the current folder."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    me, peer, third = net.members(3)
    inbox = [sys.executable, os.path.join(os.environ.get("SKEIN_SRC", "."), "examples/inbox/inbox.py"), me.dir, me.dir + ".db"]
    net.inside(me.ns, lambda: subprocess.Popen(inbox + ["follow"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    chatter(peer, 3, readers=[me, third]), sleep(12)
    def leave():
        third.ok("DELETE", "")
        assert until(lambda: not third.ok("GET", "/v1/node")["leaving"], 20)
    net.inside(me.ns, lambda: sh(net.binary, "backup", "--dir", me.dir, me.dir + ".tar"))
    if "control" not in sys.argv:
        leave()
    me.kill(), shutil.rmtree(me.dir), os.mkdir(me.dir), sh("tar", "-xf", me.dir + ".tar", "-C", me.dir), me.start()
    began = now()
    sh(*inbox, "say", me.channel, "draft")
    got = until(lambda: any(base64.b64decode(m["payload"]) == b"draft" for m in peer.log()), 100, 1)
    return got, f"the peer has the draft: {got}, after {now() - began:.0f} s; recovering: {me.status()['recovering']!r}"

launch(case)
