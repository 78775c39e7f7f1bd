#!/usr/bin/env python3
"""Makes format2.zip or a later one: three folders as a version with that disk format leaves them, and what the first should hold.

"node" has trimmed history, joined from now and given up a gap. "keeper" has all the history that it lacks.
"laggard" stopped early, with an unsent message in each channel that cites that history.

usage: make_format2.py OLD_SKEIN_BINARY ARCHIVE.zip
"""
import time
from typing import Any

from make_format1 import Node, chatter, describe, make

OPTIONS: dict[str, dict[str, Any]] = {
    "packed": {"retain_bytes": 100_000},
    "trimmed": {"retain_bytes": 30_000},
    "from now": {"from_now": True},
    "gap": {},
}


def record(nodes: list[Node]) -> dict[str, Any]:
    subject, keeper, laggard, *others = nodes
    channels: dict[str, Any] = {}
    for name, options in OPTIONS.items():
        limit = {"retain_bytes": 30_000} if name == "gap" else {}
        path = "/channels/" + others[0].call("/channels", {"name": name} | limit)["id"]
        invite = others[0].call(path + "/invite")["invite"]
        for node in [keeper, laggard] + (others[1:] if name == "packed" else []):
            node.call("/join", {"invite": invite})
        chatter(others[:1], path, 10, 0)
        laggard.call(path + "/sync", "")
        laggard.call(path + "/pause", "")
        late = laggard.send(path, "written long ago")
        chatter(others[:1], path, 10, 0)
        subject.call("/join", {"invite": invite} | options)
        time.sleep(3)
        keys = {f"confirmed {i}": subject.send(path, f"confirmed {i}", keyed=True) for i in range(3)}
        time.sleep(1)
        if name == "gap":
            subject.call(path + "/pause", "")
        if name == "packed":
            chatter(others + [keeper], path, 120, 0.03)
        else:
            chatter(others[:1], path, 5 if name == "from now" else 250, 0)
        channels[path] = {"name": name, "invite": invite, "keys": keys, "laggard": late}
    time.sleep(5)
    while others[0].call(path)["trimmed"] < 50:
        time.sleep(1)
    keeper.stop()
    laggard.stop()
    give_up(subject, path)
    for other in others:
        other.stop()
    expected = describe(subject, channels)
    for path, channel in channels.items():
        status = subject.call(path)
        channel |= {field: status[field] for field in ("gaps", "skipped", "retain_bytes", "trimmed") if field in status}
    return expected


def give_up(subject: Node, path: str) -> None:
    subject.call(path + "/resume", "")
    while not subject.call(path)["missing"]:
        time.sleep(1)
    subject.call(path + "/give-up", "")
    subject.call(path + "/sync", "")


if __name__ == "__main__":
    make(record, ["node", "keeper", "laggard"])
