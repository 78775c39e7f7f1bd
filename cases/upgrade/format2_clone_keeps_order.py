#!/usr/bin/env python3
"""Eight members run ee477e0 under load, and a folder is cloned. All upgrade, and one joins from now. The audit draws and checks the run.
Right: no message comes after one that follows it, unless it is marked late. With `control` no folder is cloned."""
import os, subprocess, sys, tempfile

root = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../..")
new, old = map(os.path.abspath, sys.argv[1:3])
flags = "-members 8 -rate 50 -seed 9342 -calls -retain 100000 -trimmers 4 -from-now".split() + (["-without", "cloned"] if "control" in sys.argv else [])
with tempfile.TemporaryDirectory() as work:
    if subprocess.run(["go", "build", "-o", work + "/audit", "./audit"], cwd=root).returncode:
        sys.exit(2)
    done = subprocess.run([work + "/audit", "run", "-skein", new, "-older", old, *flags], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
order = [line for line in done.stdout.splitlines() if "causal order" in line]
print(done.stdout, f"format2_clone_keeps_order: {order[0] if order else 'the run was not judged'}", sep="\n")
sys.exit(2 if not order else int(not order[0].startswith("ok")))
