#!/usr/bin/env python3
"""A disk is so full that syncs fail with ENOSPC, as on copy-on-write, thin or network volumes (here by strace). The app discards a channel, to make room or to erase it.
Right ("`Discard` deletes at once", and "needs no room"): the call fails, or the text is gone from the folder, at the latest 15 s after the disk works again.
With `control` no sync fails. Needs strace."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    a, b = net.members(2)
    chatter(b, 20, readers=[a]), sleep(3)
    fault = [] if "control" in sys.argv else ["-e", "inject=fsync:error=ENOSPC"]
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(a.proc.pid), "-e", "trace=fsync", *fault])
    sleep(2)
    status = a.call("DELETE", "?discard=true")[0]
    tracer.terminate(), tracer.wait(), sleep(15)
    left = [p for p in glob.glob(a.dir + "/**", recursive=True) if os.path.isfile(p) and b"chatter" in stored(p)]
    node = a.ok("GET", "/v1/node")
    return status != 204 or not left, (f"Discard gave {status}; the text is in {[os.path.basename(f) for f in left]}; leaving={node['leaving']} set_aside={node['set_aside']} "
        f"disk_error={node['disk_error']!r}; a second Discard gives {a.call('DELETE', '?discard=true')[0]}")

launch(case)
