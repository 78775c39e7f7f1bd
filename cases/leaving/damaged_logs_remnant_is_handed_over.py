#!/usr/bin/env python3
"""An author and a keeper hold 40 confirmed messages; a third member has the first 10 and is away. The author discards the channel. Two sectors of the keeper's
log go bad, among those first 10, so it sets the rest aside as a remnant. A newcomer joins, and the keeper leaves. Then the third member returns.
Right: the 30 later messages are whole on the keeper's disk and in no other, so it keeps its copy until they are handed on, and the third member gets them.
With `control` the keeper stays."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    control = "control" in sys.argv
    author, keeper, away = net.members(3)
    write = lambda count: [author.send(payload(f"m{i}-", 100)) for i in range(count) if not sleep(.15)]
    ids = write(10)
    until(lambda: away.has(ids[-1]), 10), sleep(1), away.kill()
    ids += write(30)
    if author.state(ids[-1], 25) != "confirmed":
        raise RuntimeError("not confirmed")
    author.ok("DELETE", "?discard=true"), sleep(1), author.kill(), keeper.kill()
    with open(keeper.file("*.log"), "r+b") as f:
        data = f.read()
        start = Stored(data).index(b"m2-") - 160
        os.pwrite(f.fileno(), bytes(1024), start)
    keeper.start()
    remnant = os.path.getsize(keeper.file("*.remnant"))
    newcomer = Node(net).start().join(keeper)
    linked([keeper, newcomer]), sleep(3)
    if not control:
        keeper.ok("DELETE", "")
    sleep(10)
    state = lambda: f"leaving={len(keeper.ok('GET', '/v1/node').get('leaving') or [])} files={sorted(os.path.basename(f) for f in glob.glob(keeper.dir + '/log/*/*'))}"
    then = state()
    away.start()
    until(lambda: set(ids) <= set(away.ids()), 45, 1)
    got = len(set(ids) & set(away.ids()))
    return got == 40, f"the returning member has {got} of 40, synced={away.status()['synced']} {away.brief()}; the keeper had a remnant of {remnant} bytes; 10 s after its Leave: {then}; now: {state()}"

launch(case)
