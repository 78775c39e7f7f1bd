#!/usr/bin/env python3
"""usage: format1_unsent_messages_arrive.py SKEIN OLDER [control], where OLDER is the first release (folders of format 1).
An author is offline, and writes 20 messages. Meanwhile a member with a byte limit trims. Everybody upgrades, and the author returns.
Right: unsent messages survive an upgrade, so the member gets all 20, as the one that keeps everything does.
With `control` the author writes them just after its upgrade."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    new, net.binary, control = net.binary, os.path.abspath(sys.argv[2]), sys.argv[-1] == "control"
    keeper, author = net.members(2)
    member = Node(net).start().join(keeper, retain_bytes=100_000)
    linked([keeper, author, member]), chatter(keeper, 5, readers=[author, member]), sleep(2), net.isolate("away", author)
    write = lambda: [author.send(f"unsent {i}") for i in range(20)]
    ids = [] if control else write()
    chatter(keeper, 300, 2000, [member], rate=50)
    if not until(lambda: int(member.status()["start"].split(".")[0] or 0) > 100, 30):
        raise RuntimeError("the member did not trim")
    net.binary = new
    for n in (keeper, member, author):
        n.proc.terminate(), n.proc.wait(), n.start()
    ids = ids or write()
    sleep(3), net.heal("away")
    if not until(lambda: set(ids) <= set(keeper.ids()), 70):
        raise RuntimeError("the messages did not reach the member that keeps everything")
    until(lambda: set(ids) <= set(member.ids()), 60, 1)
    got = len(set(ids) & set(member.ids()))
    return got == 20, f"the member with a limit has {got} of the 20 messages, and names {len(set(ids) & set(member.status()['gaps']))} as gaps; the author calls the last {author.state(ids[-1])}; {member.brief()}"

launch(case)
