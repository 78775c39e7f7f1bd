#!/usr/bin/env python3
"""Bob was once muted, and was made a writer again long ago. While his node is stopped, one of the channel's two files of records is lost, and his disk fills. He starts, and sends.
Right (D7: one of two copies is rebuilt; D1, D8: a full disk gives `full`): his role is still writer, and the send does not fail with not_allowed, which an app takes as final.
With `control` both files stay. With `slow` the disk has room, and each sync takes 0.3 s, which needs strace."""
import contextlib, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from owned_club import *


def case(net):
    ann, bob = Node(net).start().create(owner_key=OWNER), Node(net)
    os.mkdir(bob.dir), sh("mount", "-t", "tmpfs", "-o", "size=20M,mode=700", "none", bob.dir)
    bob.start().join(ann), linked([ann, bob])
    for role in "reader", "writer":
        assert until(lambda: set_role(ann, bob, role) == 204, 30) and until(lambda: bob.status()["role"] == role, 30), "the role did not change"
    say(bob, "thanks", [ann]), sleep(2), bob.proc.terminate(), bob.proc.wait()
    if not CONTROL:
        os.remove(f"{bob.dir}/channels/{bob.channel}.records2")
    if "slow" in sys.argv:
        with open(net.folder + "/slow", "w") as f:
            f.write(f'#!/bin/sh\nexec strace -qfo /dev/null --seccomp-bpf -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=300000 {net.binary} "$@"\n')
        os.chmod(f.name, 0o755)
        net.binary = f.name
    elif "plain" not in sys.argv:
        with contextlib.suppress(OSError), open(bob.dir + "/filler", "wb", buffering=0) as f:
            while f.write(bytes(4096)):
                pass
    bob.start(), sleep(0 if {"slow", "plain"} & set(sys.argv) else 10)
    (status, reply), role = bob.post("hello"), bob.status()["role"]
    return reply.get("code") != "not_allowed" and role == "writer", f"the send gave {status} {reply.get('code', '')} {reply.get('error', '')}; Bob's role is {role}"


launch(case)
