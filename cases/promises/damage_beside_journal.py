#!/usr/bin/env python3
"""A node sends a question, which one member confirms while the other sleeps, and then saves a line that nobody gets. It is killed, so its journal is live,
and some files are lost or cut. It starts 12 s before the holder does. Its app sends a follow-up, and repeats the question.
Right: a reader gets the question once, and before the follow-up. It gets the line too, or the author reports that lost. With `control` nothing is damaged."""
import sys
sys.dont_write_bytecode = True
from rig import *

DAMAGE = ["rm log/*/*.log", "rm -r log/*", "rm -rf log/* channels/*.sent channels/*.heads*", "rm log/*/outbox", "rm log/*/outbox log/*/spare", "truncate -s 0 log/*/*",
          "truncate -s 300 log/*/*.log", "dd if=/dev/zero of=$(ls log/*/outbox) count=1 conv=notrunc", "rm journal.0", "rm journal*"]

def trial(net: Net, damage: str, restarted: bool, wrong: list[str]) -> None:
    a, holder, stale = nodes = net.members(3)
    chatter(a, 3, readers=nodes)
    if restarted:  # its journal then has only the ends of the files
        a.proc.terminate(), a.proc.wait(), linked([a.start(), holder, stale])
    chatter(a, 5, readers=nodes), sleep(5), stale.ok("POST", "/v1/node/sleep"), sleep(1)
    if a.state(a.send("question", "k1"), wait=20) != "confirmed":
        raise RuntimeError("the question was not confirmed")
    holder.kill(), a.send("line", "k2"), a.kill()
    subprocess.run("true" if "control" in sys.argv else damage, shell=True, cwd=a.dir, check=True, capture_output=True)
    stale.ok("POST", "/v1/node/wake"), a.start(), net.spawn(lambda: (sleep(12), holder.start()))
    ids = {until(lambda: a.post(*what)[1].get("id"), 70) for what in (("follow-up", "k3"), ("question", "k1"))}
    until(lambda: ids <= set(stale.ids()), 30, 1)
    log, status = [base64.b64decode(m["payload"]).decode() for m in stale.log()[8:] if not m.get("repeat")], a.status()
    reported = log == ["question"] and status["missing"] or log == ["question", "follow-up"] and status["outbox_lost"]
    if log != ["question", "line", "follow-up"] and not reported:
        wrong.append(f"{damage!r} with restarted={restarted} gave {log}, {a.brief()}")

def case(net: Net) -> tuple[bool, str]:
    wrong: list[str] = []
    for t in [net.spawn(trial, net, damage, restarted, wrong) for damage in DAMAGE for restarted in (False, True)]:
        t.join()
    return not wrong, "; ".join(wrong) or f"all {2 * len(DAMAGE)} trials kept the order, and lost nothing unreported"

launch(case)
