#!/usr/bin/env python3
"""A node writes in 100 channels. A client reads a backup slowly, and the channel whose log it has come to is discarded.
Right (go doc Backup; journal/bugs/backup-mixes-two-logs.md): the backup succeeds. With `control` the other channels are quiet meanwhile."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    me = Node(net).start().create()
    big = me.channel
    chatter(me, 200, size=60000)
    others = [me.create().channel for _ in range(100)]
    c = me.dial(60)
    c.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    c.request("GET", "/v1/node/backup", None, {"Authorization": "Bearer " + me.token})
    reply, data = c.getresponse(), b""
    while b"chatter1 " not in Stored(data[-66000:]):
        data += reply.read(65536)
    sleep(1)
    me.ok("DELETE", f"/v1/channels/{big}?discard=true")
    for me.channel in [] if "control" in sys.argv else others:
        me.send("hello")
    try:
        return True, f"the backup has {len(data + reply.read())} bytes"
    except DOWN:
        return False, "the backup failed: " + me.stderr().splitlines()[-1]

launch(case)
