#!/usr/bin/env python3
"""Usage: archive.py NODE_FOLDER CHANNEL_ID DATABASE

Copies a channel into SQLite and answers each "ping" with "pong". Kill it, or the node, at any moment:
each message is stored once, and each ping is answered once.
"""
import base64
import http.client
import json
import sqlite3
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any, Optional

folder, channel, database = Path(sys.argv[1]), sys.argv[2], sys.argv[3]
direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))  # a proxy must not see the token
db = sqlite3.connect(database)
db.execute("CREATE TABLE IF NOT EXISTS messages (position TEXT, id TEXT, author TEXT, payload BLOB)")


def request(path: str, headers: dict[str, str], body: Optional[bytes] = None) -> http.client.HTTPResponse:
    url = f"{(folder / 'url').read_text()}/v1/channels/{channel}/{path}"
    headers["Authorization"] = f"Bearer {(folder / 'token').read_text(encoding='utf-8-sig').strip()}"
    # The stream carries a comment every 15 s, so a longer silence means that the node is gone.
    return direct.open(urllib.request.Request(url, body, headers), timeout=40)


def handle(message: dict[str, Any]) -> None:
    if message.get("repeat") or message.get("void"):  # a second try of a send, or no member's message
        return
    payload = base64.b64decode(message["payload"])
    if payload == b"ping":
        # A crash after this line sends it again, and the key makes that harmless.
        request("messages", {"Idempotency-Key": f"pong {message['post']}"}, b"pong").close()
    with db:  # The effect and the position are one transaction.
        row = (message["position"], message["id"], message["author"], payload)
        db.execute("INSERT INTO messages VALUES (?, ?, ?, ?)", row)
    print(message["id"], flush=True)


def follow() -> None:
    last = db.execute("SELECT position FROM messages ORDER BY rowid DESC LIMIT 1").fetchone()
    with request("stream", {"Last-Event-ID": last[0] if last else ""}) as stream:
        for line in stream:
            if line.startswith(b"event: error"):
                return  # The next request gets the error as its status.
            if line.startswith(b"data: ") and line.endswith(b"\n"):
                handle(json.loads(line.removeprefix(b"data: ")))


while True:
    try:
        follow()
    except urllib.error.HTTPError as error:
        if error.code < 500 and error.code != 429:  # such as a stale position, which no retry mends
            sys.exit(json.load(error)["error"])
    except (OSError, http.client.HTTPException) as error:
        print("trying again:", error, file=sys.stderr)
    time.sleep(0.5)
