#!/usr/bin/env python3
"""Makes format1.zip: a node's folder as a version with disk format 1 leaves it, and what it should hold.

usage: make_format1.py OLD_SKEIN_BINARY format1.zip
"""
import json
import subprocess
import sys
import tempfile
import time
import urllib.request
import zipfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any


class Node:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        command = [sys.argv[1], "node", "--dir", str(folder), "--listen", "127.0.0.1:0", "--log-level", "error"]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        assert self.process.stdout
        self.url = self.process.stdout.readline().strip()
        self.token = (folder / "token").read_text()

    def call(self, path: str, body: dict[str, Any] | str | None = None, key: str = "", method: str | None = None) -> Any:
        data = None if body is None else (body if isinstance(body, str) else json.dumps(body)).encode()
        headers = {"Authorization": "Bearer " + self.token} | ({"Idempotency-Key": key} if key else {})
        with urllib.request.urlopen(urllib.request.Request(self.url + "/v1" + path, data, headers, method=method)) as reply:
            return json.loads(reply.read() or "{}")

    def send(self, channel: str, text: str, keyed: bool = False) -> str:
        return str(self.call(channel + "/messages", text, text if keyed else "")["id"])

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()


def chatter(authors: list[Node], channel: str, count: int, pause: float) -> None:
    def talk(author: Node) -> None:
        for i in range(count):
            author.send(channel, f"line {i}")
            time.sleep(pause)

    with ThreadPoolExecutor(len(authors)) as pool:
        list(pool.map(talk, authors))


def record(subject: Node, others: list[Node]) -> dict[str, Any]:
    channels: dict[str, Any] = {}
    for name, options in {"packed": {"retain_bytes": 400_000}, "trimmed": {"retain_bytes": 30_000}, "from now": {"from_now": True}}.items():
        path = "/channels/" + others[0].call("/channels", {"name": name})["id"]
        invite = others[0].call(path + "/invite")["invite"]
        for other in others[1:]:
            other.call("/join", {"invite": invite})
        chatter(others[:1], path, 10, 0)
        subject.call("/join", {"invite": invite} | options)
        time.sleep(3)
        keys = {f"confirmed {i}": subject.send(path, f"confirmed {i}", keyed=True) for i in range(3)}
        time.sleep(1)
        if name == "packed":
            chatter(others, path, 100, 0.04)
        else:
            chatter(others[:1], path, 250 if name == "trimmed" else 5, 0)
        channels[path] = {"name": name, "invite": invite, "keys": keys}
    time.sleep(3)
    for other in others:
        other.stop()
    return describe(subject, channels)


def describe(subject: Node, channels: dict[str, Any]) -> dict[str, Any]:
    """Has the subject, which is now alone, send three more messages in each channel, and notes what it then holds."""
    for path, channel in channels.items():
        unsent = {f"unsent {i}": subject.send(path, f"unsent {i}", keyed=True) for i in range(3)}
        channel["keys"] |= unsent
        channel["unsent"] = list(unsent.values())
        time.sleep(2)
        channel["start"] = subject.call(path)["start"]
        page = subject.call(f"{path}/messages?limit=1000&after={channel['start']}")["messages"]
        channel["entries"] = [f"{m['position']} {m['id']}" for m in page]
    return {"key": subject.call("/node")["key"], "channels": list(channels.values())}


def make(record: Callable[[list[Node]], dict[str, Any]], kept: list[str]) -> None:
    """Runs record on seven nodes, and packs its result with the folders of the first nodes, under the names in kept."""
    with tempfile.TemporaryDirectory() as work:
        nodes = [Node(Path(work, str(i))) for i in range(7)]
        try:
            expected = record(nodes)
        finally:
            for node in nodes:
                node.stop()
        with zipfile.ZipFile(sys.argv[2], "w", zipfile.ZIP_DEFLATED) as archive:
            archive.writestr("expected.json", json.dumps(expected, indent=1))
            for name, node in zip(kept, nodes):
                for file in sorted(node.folder.rglob("*")):
                    if file.is_file() and file.name not in ("token", "url"):
                        archive.write(file, Path(name, file.relative_to(node.folder)))


if __name__ == "__main__":
    make(lambda nodes: record(nodes[0], nodes[1:]), ["node"])
