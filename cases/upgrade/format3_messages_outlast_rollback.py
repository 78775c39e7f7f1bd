#!/usr/bin/env python3
"""usage: format3_messages_outlast_rollback.py SKEIN OLDER [control], where OLDER is the release before SKEIN.
An operator follows docs/upgrading.md: stops a bot, copies its folder, and upgrades everybody. The channel is busy for a while. Then the bot is
rolled back as that page allows (the copy, with the old binary), saves 10 messages there, and is upgraded again. No clock is wrong.
Right: the member with a byte limit gets all 10, as the one that keeps everything does, or at least reports a gap.
With `control` the bot writes them just after its second upgrade, still out of reach."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    new, old, control = net.binary, os.path.abspath(sys.argv[2]), sys.argv[-1] == "control"
    def restart(n, binary, between=lambda: None):
        n.proc.terminate(), n.proc.wait(), between()
        net.binary = binary
        n.start()
    net.binary = old
    keeper, bot = net.members(2)
    member = Node(net).start().join(keeper, retain_bytes=100_000)
    linked([keeper, bot, member]), chatter(bot, 5, readers=[keeper, member]), sleep(1)
    restart(bot, new, lambda: shutil.copytree(bot.dir, bot.dir + ".copy")), restart(keeper, new), restart(member, new)
    linked([keeper, bot, member])
    for t in [net.spawn(chatter, n, 7000, 20, [keeper, member], 250) for n in (bot, keeper)]:
        t.join()
    sleep(3), net.isolate("away", bot)
    restart(bot, old, lambda: (shutil.rmtree(bot.dir), os.rename(bot.dir + ".copy", bot.dir)))
    write = lambda: [bot.send(f"after the rollback {i}") for i in range(10)]
    ids = [] if control else write()
    restart(bot, new)
    ids = ids or write()
    net.heal("away")
    if not until(lambda: keeper.state(ids[-1]) == "confirmed" and not bot.status()["recovering"], 70):
        raise RuntimeError("the messages did not reach the member that keeps everything")
    last = bot.send("a new message")
    until(lambda: set(ids) <= set(member.ids()), 60, 1)
    got, s = len(set(ids) & set(member.ids())), member.status()
    return got == 10 or s["skipped"] > 0, (f"the member with a limit has {got} of the 10 messages, and the bot's next: {member.has(last)}; "
        f"the bot calls the last {bot.state(ids[-1])}; synced={s['synced']} gaps={len(s['gaps'])} {member.brief()}")

launch(case)
