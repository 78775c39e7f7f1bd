#!/usr/bin/env python3
"""Usage: archive.py NODE_FOLDER CHANNEL_ID DATABASE

Copies a channel into SQLite and answers each "ping" with "pong". Kill it, or the node, at any moment:
each message is stored once, and each ping is answered once. In an owned channel it follows the moderators' bans and redactions, and
answers what a mute has kept it from answering once it may write.
"""
import base64
import contextlib
import hmac
import http.client
import json
import sqlite3
import sys
import time
import urllib.error
import urllib.request
import uuid
from pathlib import Path
from typing import Any, Optional

folder, channel, database = Path(sys.argv[1]), sys.argv[2], sys.argv[3]
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))  # a proxy must not see the requests
db = sqlite3.connect(database)
db.executescript("""
PRAGMA secure_delete = ON;
CREATE TABLE IF NOT EXISTS messages (position TEXT, id TEXT, author TEXT, payload BLOB);
CREATE INDEX IF NOT EXISTS ids ON messages (id);
CREATE TABLE IF NOT EXISTS place (position TEXT);
-- What it takes to judge a message of an owned channel again, whether or not it is stored.
CREATE TABLE IF NOT EXISTS headers (id TEXT PRIMARY KEY, post TEXT, author TEXT, under TEXT);
-- The answer to each ping, with the key to send it under. It is owed while it has no post.
CREATE TABLE IF NOT EXISTS pongs (ping TEXT PRIMARY KEY, key TEXT, post TEXT);
CREATE INDEX IF NOT EXISTS pong_posts ON pongs (post);
""")

Json = dict[str, Any]


def sign(key: str, text: str) -> str:
    return hmac.new(key.encode(), text.encode(errors="replace"), "sha256").hexdigest()


def credential(url: str) -> str:
    """Has the listener prove that it is the node, and returns what stands for the token until that stops."""
    key = sign((folder / "token").read_text(encoding="utf-8-sig").strip(), "key " + url.removeprefix("http://"))
    nonce = uuid.uuid4()
    try:
        with DIRECT.open(f"{url}/page/hello?nonce={nonce}", timeout=10) as reply:
            hello = json.loads(reply.read(512))
        if hmac.compare_digest(hello["proof"], sign(key, f"proof {hello['run']} {nonce}")):
            return sign(key, f"pass {hello['run']}")
    except (urllib.error.HTTPError, ValueError, KeyError, TypeError):
        pass
    raise ConnectionError("the node is overloaded, or another program has its port")


def request(path: str, headers: dict[str, str], body: Optional[bytes] = None) -> http.client.HTTPResponse:
    url = (folder / "url").read_text()
    headers["Authorization"] = f"Bearer {credential(url)}"
    # The stream carries a comment every 15 s, so a longer silence means that the node is gone.
    return DIRECT.open(urllib.request.Request(f"{url}/v1/channels/{channel}/{path}", body, headers), timeout=40)


def fetch(message: str) -> Json:
    with request(f"messages/{message}", {}) as reply:
        return dict(json.load(reply))


def note_header(message: Json) -> None:
    if "under" in message:
        db.execute("INSERT OR IGNORE INTO headers VALUES (:id, :post, :author, :under)", message)


def answer() -> None:
    """Sends the pongs that are owed, if the node may write."""
    for ping, key in db.execute("SELECT ping, key FROM pongs WHERE post IS NULL AND ping IN (SELECT id FROM messages)").fetchall():
        try:  # A crash after this sends it again, and the key makes that harmless.
            with request("messages", {"Idempotency-Key": f"pong {key}"}, b"pong") as reply, db:
                db.execute("UPDATE pongs SET post = ? WHERE ping = ?", (json.load(reply)["post"], ping))
        except urllib.error.HTTPError as error:
            if error.code != 403:
                raise
            print("a pong waits until this node may write", file=sys.stderr)
            return


def owe_again(post: str) -> None:
    """Takes a post that is void. A pong has used up its key then, and its post serves as the next."""
    db.execute("UPDATE pongs SET key = post, post = NULL WHERE post = ?", (post,))


def store(message: Json) -> None:
    note_header(message)
    if message.get("void") and not message.get("erased"):
        owe_again(message["post"])
    if "position" not in message or any(message.get(mark) for mark in ("repeat", "void", "erased")):
        return
    payload = base64.b64decode(message["payload"])
    if payload == b"ping":
        db.execute("INSERT OR IGNORE INTO pongs VALUES (:id, :post, NULL)", message)
        if "under" in message:  # A mute, or its end, may reach the node later than the ping.
            with contextlib.suppress(urllib.error.HTTPError):
                request("sync?wait=3", {}, b"").close()
    db.execute("INSERT INTO messages VALUES (?, ?, ?, ?)", (message["position"], message["id"], message["author"], payload))


def apply(change: Json) -> None:
    """Deletes what a moderator has erased or made void, even if the node has trimmed it, and stores what has come to stand."""
    for message, in db.execute("SELECT id FROM messages EXCEPT SELECT id FROM headers").fetchall():  # from an earlier version
        note_header(fetch(message))
    names = {*change["keys"], *change["posts"]}
    for message, post, author, under in [row for row in db.execute("SELECT * FROM headers ORDER BY rowid") if names.intersection(row)]:
        with request("verdicts", {}, json.dumps({"messages": [{"post": post, "author": author, "under": under}]}).encode()) as reply:
            verdict, = json.load(reply)["verdicts"]
        if verdict["void"] and not verdict["erased"]:
            owe_again(post)
        else:  # a void pong may stand again before its successor is sent
            db.execute("UPDATE pongs SET post = key WHERE key = ? AND post IS NULL AND ping NOT IN (SELECT id FROM headers WHERE headers.post = key)", (post,))
        if verdict["void"] or verdict["erased"] or verdict.get("repeat"):
            db.execute("DELETE FROM messages WHERE id = ?", (message,))
        elif not db.execute("SELECT 1 FROM messages WHERE id = ?", (message,)).fetchone():
            store(fetch(message))


def handle(entry: Json) -> None:
    with db:  # The effect and the position are one transaction.
        if "change" in entry:
            apply(entry["change"])
        else:
            store(entry)
        db.execute("REPLACE INTO place (rowid, position) VALUES (1, ?)", (entry["position"],))
    answer()
    if "id" in entry:
        print(entry["id"], flush=True)


def follow() -> None:
    answer()
    last = db.execute("SELECT position FROM place").fetchone() or db.execute("SELECT position FROM messages ORDER BY rowid DESC").fetchone()
    with request("stream", {"Last-Event-ID": last[0] if last else ""}) as stream:
        for line in stream:
            if line.startswith(b"event: error"):
                return  # The next request gets the error as its status.
            if line.startswith(b":"):  # No entry marks the end of a mute.
                answer()
            if line.startswith(b"data: ") and line.endswith(b"\n"):
                handle(json.loads(line.removeprefix(b"data: ")))


while True:
    try:
        follow()
    except urllib.error.HTTPError as error:
        # 401 means that the node has restarted since it proved itself.
        if error.code < 500 and error.code not in (401, 429):  # such as a stale position, which no retry mends
            sys.exit(json.load(error)["error"])
    except (OSError, http.client.HTTPException) as error:
        print("trying again:", error, file=sys.stderr)
    time.sleep(0.5)
