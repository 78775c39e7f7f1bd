#!/usr/bin/env python3
"""Makes format1_gap.zip: the folder of a member whose version of disk format 1 skipped what the others had trimmed.

usage: make_format1_gap.py OLD_SKEIN_BINARY format1_gap.zip
"""
import time
from typing import Any

from make_format1 import Node, chatter, describe, make


def record(nodes: list[Node]) -> dict[str, Any]:
    subject, others = nodes[0], nodes[1:3]
    channels: dict[str, Any] = {}
    for name, limit in {"keeps everything": 0, "trimmed before": 60_000}.items():
        path = "/channels/" + others[0].call("/channels", {"name": name, "retain_bytes": 30_000})["id"]
        invite = others[0].call(path + "/invite")["invite"]
        others[1].call("/join", {"invite": invite, "retain_bytes": 30_000})
        subject.call("/join", {"invite": invite, "retain_bytes": limit})
        time.sleep(3)
        chatter(others[:1], path, 400 if limit else 10, 0.02)
        time.sleep(3)
        subject.stop()
        chatter(others[:1], path, 400, 0.02)
        time.sleep(3)
        subject = nodes[0] = Node(subject.folder)
        time.sleep(15)
        channels[path] = {"name": name, "invite": invite, "keys": {}}
    for other in others:
        other.stop()
    return describe(subject, channels)


if __name__ == "__main__":
    make(record, ["node"])
