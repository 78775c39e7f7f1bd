#!/usr/bin/env python3
"""Three keepers have 280 channels. One is down while the other two keep three messages. Then all three start, as after a power cut, and
at those two one read of the opening takes 25 s. No disk is lost, old or damaged. The operator runs accept-loss only if a health check says to.
Right (docs/keepers.md: a fleet is stuck only if a second disk is lost or may be old): no keeper calls itself stuck, no loss is recorded, and no Sync
by keepers lacks a kept message. With `control` the reads take 2 s. Needs loop devices, ext4 and strace."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from crowded import *

def case(net):
    fleet, ann = FleetOnDisks(net, *METRICS), Node(net).start()
    channels, (a, b, c) = sorted(populate(fleet, ann, 280)), fleet.keepers
    ann.channel = channels[0]
    ann.ok("POST", "/wake")
    bob = sleeper(ann)
    net.cut("apart", [ann], [bob]), fleet.stop(c), sleep(7)
    ids = {kept_in(ann, ann.channel, f"message {i}") for i in range(3)}
    assert all(ids), "two keepers did not go on"
    ann.kill(), fleet.stop(a), fleet.stop(b)
    for k in a, b:
        log = glob.glob(f"{k.dir}/log/{ann.channel}/*.log")[0]
        net.spawn(fleet.start, k, "strace", "-f", "-qq", "--seccomp-bpf", "-o", "/dev/null", "-e", "signal=none", "-e", "trace=pread64", "-P", log,
                  "-e", f"inject=pread64:delay_enter={2 if CONTROL else 25}000000:when=1")
    fleet.start(c)
    advice = until(lambda: [said for k in fleet.keepers if "accept-loss" in (said := get(k, "/healthz")[1])], 12, 0.5)
    if advice:
        done = net.inside(c.ns, lambda: subprocess.run([net.binary, "fleet", "accept-loss", fleet.dir], text=True, capture_output=True))
        print("accept-loss:", done.returncode, done.stdout, done.stderr)
    bob.ok("POST", "/wake")
    assert until(lambda: bob.call("POST", "/sync?by=keepers&wait=10")[0] == 204, 70), "no Sync succeeded"
    lacked = len(ids - set(bob.ids()))
    healthy(fleet.keepers, 40)
    losses = sum(len(s["losses"]) for s in fleet.statuses())
    return not (advice or lacked or losses), f"the first Sync lacked {lacked} kept messages; {losses} losses are recorded; {len(advice)} health checks said {advice[:1]}"

launch(case, 300)
