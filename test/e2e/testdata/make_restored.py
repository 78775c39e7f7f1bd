#!/usr/bin/env python3
"""Makes format2_restored.zip or a later one: a backup, the folder that was restored from it, and what both should hold.

"backup" has the keys "before". Its original then sent the keys "after", which "keeper" has. "node" was restored from the
backup, got those back, left the channel "left", and has unsent messages in the other.

usage: make_restored.py OLD_SKEIN_BINARY ARCHIVE.zip
"""
import shutil
import subprocess
import sys
import time
from typing import Any

from make_format1 import Node, describe, make


def send_all(node: Node, path: str, word: str) -> dict[str, str]:
    keys = {f"{word} {i}": node.send(path, f"{word} {i}", keyed=True) for i in range(3)}
    while node.call(path)["outbox"]:
        time.sleep(0.1)
    return keys


def unpack(archive: str, node: Node) -> None:
    node.stop()
    shutil.rmtree(node.folder)
    shutil.unpack_archive(archive, node.folder)


def record(nodes: list[Node]) -> dict[str, Any]:
    subject, keeper, backup, *_ = nodes
    channels: dict[str, Any] = {}
    for name in ("restored", "left"):
        path = "/channels/" + keeper.call("/channels", {"name": name})["id"]
        invite = keeper.call(path + "/invite")["invite"]
        subject.call("/join", {"invite": invite})
        channels[path] = {"name": name, "invite": invite, "keys": send_all(subject, path, "before")}
    archive = f"{subject.folder}.tar"
    subprocess.run([sys.argv[1], "backup", "--dir", subject.folder, archive], check=True)
    for path, channel in channels.items():
        channel["later_keys"] = send_all(subject, path, "after")
    unpack(archive, backup)
    unpack(archive, subject)
    nodes[0] = subject = Node(subject.folder)
    while any(status.get("recovering") or status["messages"] < 6 for status in map(subject.call, channels)):
        time.sleep(1)
    left = channels.pop(path)
    subject.call(path, method="DELETE")
    time.sleep(10)
    keeper.stop()
    return describe(subject, channels) | {"left": left}


if __name__ == "__main__":
    make(record, ["node", "keeper", "backup"])
