#!/usr/bin/env python3
"""SKEIN LAST_RELEASE. Bob has skip_behind 300, and writes 250 messages in a row. Ann then mentions him in one of 95 messages, and later writes 2,000, and he wakes each time on a line of
2 Mbit/s. That happens with a new phone at keepers of the last release, and the other way round. With `control` all nodes are new.
Right (docs/previews.md): he gets all 95, and skips most of the 2,000. His summaries list the mention, and count 0, 95 and 2,000, except that old keepers count his own 250 beside the 95."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from summaries import *


def story(net: Net, keepers: str, phones: str, most: int) -> tuple[bool, str]:
    net.binary, net.folder = keepers, f"{net.folder}/next"
    os.mkdir(net.folder)
    fleet = Fleet(net)
    net.binary = phones
    ann = Node(net).start().create()
    fleet.attach(ann)
    bob = sleeper(ann, skip_behind=300)
    chat(ann, 5), pocket(ann), wake(bob), chat(bob, 250), wake(bob), pocket(bob), wake(ann), thin(bob, 2)
    counts = [summary(bob)["new"]]
    news = chat(ann, 1, mentions=bob.key) + chat(ann, 94, size=4000)
    told = summary(bob)
    pocket(ann), wake(bob), sleep(3), pocket(bob)
    lacked = set(news) - set(bob.ids())
    wake(ann)
    backlog = [id for _ in range(20) for id in say(ann, 100, size=3000)]
    counts += [told["new"], summary(bob)["new"]]
    pocket(ann), wake(bob), pocket(bob)
    got = len(set(backlog) & set(bob.ids()))
    right = counts[0] == 0 and 95 <= counts[1] <= most and counts[2] == 2000 and told.get("mentions") == news[:1] and not lacked and got < 1000
    return right, f"counts {counts}, lacks {len(lacked)} of 95 and gets {got} of 2,000"


def case(net: Net) -> tuple[bool, str]:
    new = net.binary
    old = new if CONTROL else os.path.abspath(sys.argv[2])
    (first, at_old), (second, at_new) = story(net, old, new, 345), story(net, new, old, 95)
    return first and second, f"a new phone {at_old}; an old phone {at_new}"


launch(case, 300)
