#!/usr/bin/env python3
"""Bob has subscribed, and sleeps. The keepers restart together, and at that start each fails to open the channel's `.subscriptions` (EIO, as on shared storage
that is not back yet). Cat then subscribes, and the keepers restart once more, on sound disks.
Right (P1; D12, "a failed read is not damage"): Bob is pushed the next message. With `control` no call fails. With `one` only one keeper's does. Needs strace and ntfy."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from ntfy import *

CONTROL = "control" in sys.argv

def case(net):
    gateway, fleet, ann = Gateway(net), Fleet(net, "--push-gateway", Gateway.url), Node(net).start().create()
    fleet.attach(ann), kept(ann, ann.send("welcome"))
    bob, cat = (Node(net).start().join(ann) for _ in range(2))
    bob.ok("POST", "/sync?by=keepers"), cat.ok("POST", "/sync?by=keepers")
    his = subscribe(gateway, bob)
    bob.ok("POST", "/v1/node/sleep"), sleep(3)
    for k in fleet.keepers:
        k.proc.terminate(), k.proc.wait()
    for i, k in enumerate(fleet.keepers):
        [path] = glob.glob(k.dir + "/**/*.subscriptions", recursive=True)
        fault = [] if CONTROL or i and "one" in sys.argv else ["-e", "inject=openat:error=EIO"]
        k.proc = net.inside(k.ns, lambda: subprocess.Popen(["sh", "-c", 'read x; exec "$@"', "-", net.binary, "keeper", "run", k.dir, "--list", fleet.dir + "/list", "--key-file", k.dir + ".key", *fleet.flags],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(k.dir + ".err", "w")))
        tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", k.dir + ".trace", "-P", path, "-e", "trace=openat", *fault, "-p", str(k.proc.pid)])
        sleep(1), k.proc.stdin.close(), k.proc.stdout.readline()
        assert until(lambda: "openat" in open(k.dir + ".trace").read(), 10), "the keeper did not open the file"
        tracer.terminate(), tracer.wait()
    failed = [open(k.dir + ".trace").read().count("INJECTED") for k in fleet.keepers]
    hers = subscribe(gateway, cat)
    cat.ok("POST", "/v1/node/sleep"), sleep(3)
    told = sum("subscriptions" in k.stderr() or "input/output" in k.stderr() for k in fleet.keepers)
    for k in fleet.keepers:
        k.proc.terminate(), k.proc.wait(), fleet.start(k), sleep(2)
    id = ann.send("news")
    assert until(lambda: any(p["id"] == id for p in hers), 45), "Cat was not pushed either"
    got = until(lambda: any(p["id"] == id for p in his), 45)
    return got, f"failed opens {failed}; {told} keepers logged it; Cat was pushed; Bob was pushed: {got}"

launch(case, 175)
