#!/usr/bin/env python3
"""A node is in two channels. In one, which keeps 100 kB, it has sent 10,000 messages. Its disk fills up, and it leaves that channel. Room is made. It joins again from now while one member is off, retries its last key, and sends.
With `backup` all members are online, and it is first backed up and restored. Right (storage.md, Joining again): the retry returns the first ID, and the send is taken. With `control` the disk does not fill."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
from backups import backup, restore

def bulk(n, count):
    def write(first):
        for i in range(first, count, 16):
            assert until(lambda: n.post(f"k{i}", f"k{i}")[0] == 200, 60)
    [t.join() for t in [n.net.spawn(write, j) for j in range(16)]]
    assert until(lambda: not n.status()["outbox"], 60)

def case(net):
    b, a = Node(net).start().create(), Node(net)
    c = Node(net).start().join(b)
    os.mkdir(a.dir), sh("mount", "-t", "tmpfs", "-o", "size=40m,mode=700", "small", a.dir)
    chatter(a.start().create(), 40, 30000)
    linked([b, c, a.join(b, retain_bytes=100000)]), bulk(a, 10000)
    assert a.state(first := a.send("pay 10", "order-17"), 30) == "confirmed"
    chatter(b, 5, readers=[a, c], rate=5), sleep(3)
    "backup" in sys.argv or c.kill()
    if "control" not in sys.argv:
        subprocess.run(f"cat /dev/zero > {a.dir}/fill", shell=True, capture_output=True)
    a.ok("DELETE", "")
    assert until(lambda: not a.ok("GET", "/v1/node")["leaving"], 20)
    sh("rm", "-f", a.dir + "/fill"), sleep(10)
    print("10 s after room was made:", sorted(name.split(".")[-1] for name in os.listdir(a.dir + "/channels")))
    if "backup" in sys.argv:
        tar = backup(a)
        a.kill(), sh("umount", a.dir), restore(a, tar, a.channel)
    a.join(b, from_now=True)
    last = []
    again = until(lambda: last.append(a.post("pay 10", "order-17")) or last[-1][1].get("id"), 70)
    sent = again and until(lambda: a.post("new", "new")[0] == 200, 30)
    return again == first and sent, f"the retry of {first[:12]} gives {last[-1]}"

launch(case)
