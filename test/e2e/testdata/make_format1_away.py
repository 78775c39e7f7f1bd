#!/usr/bin/env python3
"""Makes format1_away.zip: a member of disk format 1 that has trimmed past the unsent messages of an author who is away.

usage: make_format1_away.py OLD_SKEIN_BINARY format1_away.zip
"""
import time
from typing import Any

from make_format1 import Node, chatter, describe, make


def record(nodes: list[Node]) -> dict[str, Any]:
    subject, keeper, author = nodes[:3]
    path = "/channels/" + keeper.call("/channels", {"name": "away"})["id"]
    invite = keeper.call(path + "/invite")["invite"]
    subject.call("/join", {"invite": invite, "retain_bytes": 10_000})
    author.call("/join", {"invite": invite})
    chatter([keeper], path, 5, 0)
    time.sleep(3)
    author.stop()
    for _ in range(60):
        keeper.send(path, "news".ljust(1000))
    time.sleep(5)
    keeper.stop()
    expected = describe(subject, {path: {"name": "away", "invite": invite, "keys": {}}})
    subject.stop()
    author = nodes[2] = Node(author.folder)
    expected["channels"][0]["away"] = [author.send(path, f"away {i}") for i in range(20)]
    return expected


if __name__ == "__main__":
    make(record, ["node", "keeper", "author"])
