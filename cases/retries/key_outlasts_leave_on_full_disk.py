#!/usr/bin/env python3
"""A member has sent 10,000 messages, has left, and has joined again from now. It sends one more under a key. Its disk fills up, and it leaves. Room is made, it joins again from now, and retries.
Right (storage.md, Joining again): Leave fails or waits, or the retry returns the first ID. With `control` the disk does not fill."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def bulk(n, count):
    def write(first):
        for i in range(first, count, 16):
            assert until(lambda: n.post(f"k{i}", f"k{i}")[0] == 200, 60)
    [t.join() for t in [n.net.spawn(write, j) for j in range(16)]]
    assert until(lambda: not n.status()["outbox"], 60)

def case(net):
    b, a = Node(net).start().create(), Node(net)
    os.mkdir(a.dir), sh("mount", "-t", "tmpfs", "-o", "size=40m,mode=700", "small", a.dir)
    linked([b, a.start().join(b)])
    left = lambda: until(lambda: not a.ok("GET", "/v1/node")["leaving"], 20)
    bulk(a, 10000), chatter(b, 5, readers=[a], rate=5), a.ok("DELETE", "")
    assert left()
    a.join(b, from_now=True)
    assert a.state(first := until(lambda: a.post("pay 10", "order-17")[1].get("id"), 60), 30) == "confirmed"
    chatter(b, 5, readers=[a], rate=5), sleep(3)
    if "control" not in sys.argv:
        subprocess.run(f"cat /dev/zero > {a.dir}/fill", shell=True, capture_output=True)
    print("Leave:", a.call("DELETE", "")[0], "left:", left(), "disk_error:", repr(a.ok("GET", "/v1/node")["disk_error"]))
    sh("rm", "-f", a.dir + "/fill"), sleep(10), a.join(b, from_now=True)
    again = until(lambda: a.post("pay 10", "order-17")[1].get("id"), 60)
    until(lambda: b.has(again), 20)
    return again == first, f"the other member has the text {sum(base64.b64decode(m['payload']) == b'pay 10' for m in b.log())} time(s)"

launch(case)
