#!/usr/bin/env python3
"""Three keepers run with the defaults, so with no `--disk` and no retention, on equal volumes. Messages fill those, and another file takes any last pages. The operator then sets `--retain-bytes`.
Right (K6, K10, D8: on a full disk expiry works): the change takes effect within 40 s, which frees room, and the waiting message is kept.
With `control` the volumes are enlarged first."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from fleet_status import need, statuses

control = "control" in sys.argv

def seats(fleet):
    return [s and {k: s[k] for k in ("ready", "filling", "waiting", "stuck", "unfilled", "broken", "full", "channels", "bytes", "disk_error") if s.get(k)} for s in statuses(fleet)]

class Small(Fleet):
    def enrol(self, k):
        os.mkdir(k.dir), sh("mount", "-t", "tmpfs", "-o", "size=6m,mode=700", "disk", k.dir)
        return super().enrol(k)

def case(net):
    fleet, ann, channels = Small(net), Node(net).start(), []
    for _ in range(8):
        fleet.attach(ann.create()), channels.append(ann.channel)
    for size in 10_000, 200:  # long ones only to get there sooner
        for ann.channel in itertools.cycle(channels):
            if not ann.call("GET", f"/messages/{(id := ann.send(payload('m', size)))}?wait=3&until=kept")[1].get("kept"):
                break
        channels.remove(ann.channel)
    need(sum("full" in s.get("disk_error", "") for s in statuses(fleet)) >= 2, "full")
    for k in fleet.keepers:  # whether messages leave a last page or two free is chance
        subprocess.run(["dd", "if=/dev/zero", f"of={k.dir}/.keep", "bs=4k"], capture_output=True)
    rest = [os.path.getsize(k.dir + "/.keep") for k in fleet.keepers]
    for k in fleet.keepers * control:
        sh("mount", "-o", "remount,size=12m", k.dir)
    try:
        said = fleet.command("set", "--retain-bytes", "200KB", "--wait", "40s")
    except RuntimeError as failure:
        said = str(failure)
    got = until(lambda: kept(ann, id), 15)
    return "in effect" in said and got, (f"the command said {said.strip().splitlines()[-1]!r}; kept: {got}; lists: {[s['list'] for s in statuses(fleet)]}; "
                                         f"messages had left {rest} bytes; free now: {[shutil.disk_usage(k.dir).free for k in fleet.keepers]}")

launch(case)
