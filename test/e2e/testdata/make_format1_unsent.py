#!/usr/bin/env python3
"""Makes format1_unsent.zip: a member of disk format 1 that has trimmed past its unsent messages, and one that lacks them.

usage: make_format1_unsent.py OLD_SKEIN_BINARY format1_unsent.zip
"""
import time
from typing import Any

from make_format1 import Node, chatter, describe, make


def record(nodes: list[Node]) -> dict[str, Any]:
    subject, keeper = nodes[:2]
    path = "/channels/" + keeper.call("/channels", {"name": "unsent"})["id"]
    invite = keeper.call(path + "/invite")["invite"]
    subject.call("/join", {"invite": invite, "retain_bytes": 10_000})
    chatter([keeper], path, 10, 0)
    time.sleep(3)
    keeper.stop()
    early = [subject.send(path, f"early {i}".ljust(1000)) for i in range(40)]
    expected = describe(subject, {path: {"name": "unsent", "invite": invite, "keys": {}}})
    expected["channels"][0]["unsent"] += early
    return expected


if __name__ == "__main__":
    make(record, ["node", "keeper"])
