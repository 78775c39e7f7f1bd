#!/usr/bin/env python3
"""A member has sent 15,800 messages under keys. It leaves, and is killed while it deletes the channel, just before a key table goes. It starts, joins again from now, and retries one of its last 2,000 keys.
Right (storage.md, Joining again: the keys of "its last 10,000 confirmed messages" work): the retry returns the first ID. With `control` it is killed once it has left. Needs strace."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    b, a = net.members(2)
    ids = {}
    def write(first):
        for i in range(first, 15800, 16):
            ids[i] = until(lambda: a.post(f"k{i}", f"k{i}")[1].get("id"), 60)
    [t.join() for t in [net.spawn(write, j) for j in range(16)]]
    assert until(lambda: not a.status()["outbox"], 60)
    chatter(b, 5, readers=[a], rate=5)
    if "control" not in sys.argv:
        subprocess.Popen(["strace", "-f", "-o", "/dev/null", "-p", str(a.proc.pid), "-P", a.file("*.keys"), "-e", "trace=unlinkat", "-e", "inject=unlinkat:signal=KILL"])
        sleep(2)
    a.call("DELETE", "")
    print("killed in the deletion:", until(lambda: a.proc.poll() is not None, 8), glob.glob("log/*/*", root_dir=a.dir))
    a.kill(), a.start().join(b, from_now=True)
    again = until(lambda: a.post("k13900", "k13900")[1].get("id"), 60)
    until(lambda: b.has(again), 20)
    return again == ids[13900], f"the other member has the text {sum(base64.b64decode(m['payload']) == b'k13900' for m in b.log())} time(s)"

launch(case)
