#!/usr/bin/env python3
"""Every read of a file fails at one keeper of four, as newcomers find out. The operator drains it, and then removes it.
Right (docs/keepers.md): the drain ends, or says which error holds it up, and the keeper can be removed. With `control` its reads work."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *


def case(net: Net) -> tuple[bool, str]:
    fleet, ann, office, new = Fleet(net), Node(net).start(), Node(net), Node(net)

    def operate(verb: str, *words: str) -> tuple[int, str]:
        done = net.inside(office.ns, lambda: subprocess.run([net.binary, "fleet", verb, fleet.dir, *words], text=True, capture_output=True))
        return done.returncode, (done.stderr + done.stdout).strip().rpartition("\n")[2]

    listed, sick = fleet.enrol(new), fleet.keepers[2]
    fleet.start(new)
    assert operate("add", listed)[0] == 0
    invites = []
    for _ in range(6):
        fleet.attach(ann.create())
        assert kept(ann, [ann.send("x" * 50_000) for _ in range(30)][-1])
        invites.append(ann.invite())
    ann.kill()
    sick.proc.terminate(), sick.proc.wait()
    fleet.start(sick)  # so that nothing is cached
    sleep(3)
    if "control" not in sys.argv:
        subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(sick.proc.pid), "-e", "trace=pread64", "-e", "inject=pread64:error=EIO"])
    for invite in invites:
        Node(net).start().join(invite).call("POST", "/sync?by=keepers", timeout=8)
    assert "control" in sys.argv or "failing" in net.inside(office.ns, lambda: fleet.command("status")), "no read has failed"
    began = now()
    code, said = operate("drain", sick.key, "--wait", "60s")
    took, (removal, _) = now() - began, operate("remove", sick.key, "--wait", "10s")
    return took < 45 and (code == 0 or "input/output error" in said) and removal == 0, f"after {took:.0f} s the drain gave {code} {said!r}, and the removal {removal}"


launch(case)
