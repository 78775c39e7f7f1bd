#!/usr/bin/env python3
"""Two members are killed in the middle of a trim: one between its two floor files, and one as a segment's rest takes the segment's place.
Their volumes are then read-only, and they are started.
Right ("A read-only volume is still read, served and backed up, also after a start"): both apps can read.
With `control` the volumes stay writable. Needs strace, which picks the moment."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    author, members = Node(net).start().create(), {"floor2.new": Node(net), "00000001.rest": Node(net)}
    for n in members.values():
        os.mkdir(n.dir), sh("mount", "-t", "tmpfs", "none", n.dir), n.start().join(author)
    chatter(author, 300, 1000, members.values())
    trimmed, read = members["floor2.new"].join(author, retain_bytes=250_000), {}
    until(lambda: trimmed.status()["trimmed"], 20), sleep(2)
    for name, n in members.items():
        path = os.path.join(n.dir, "log", n.channel, name.replace(".rest", ".log"))  # a rest is renamed twice, and strace counts by thread
        subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(n.proc.pid), "-P", path, "-e", "inject=renameat,renameat2:signal=KILL:when=1"])
        sleep(1), n.call("POST", "/v1/join", {"invite": author.invite(), "retain_bytes": 100_000})
        if not until(lambda: n.proc.poll() is not None, 20):
            raise RuntimeError(f"no trim reached {name}")
        assert os.path.exists(os.path.join(n.dir, "log", n.channel, name)), f"the kill left no {name}"
        if "control" not in sys.argv:
            until(lambda: subprocess.run(["mount", "-o", "remount,ro", n.dir], capture_output=True).returncode == 0, 5)
        n.start()
        read[name] = n.call("GET", "/messages?before=end")[0], [x["reason"][-40:] for x in n.ok("GET", "/v1/node")["set_aside"]]
    return all(status == 200 for status, _ in read.values()), f"a read, and what is set aside, by the file that was being renamed: {read}"

launch(case)
