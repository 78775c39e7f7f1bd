#!/usr/bin/env python3
"""A chat client's store: a SQLite inbox for all of a node's channels, with unread counts and drafts.

    inbox.py NODE_FOLDER DATABASE follow                keep the inbox up to date, and send the drafts
    inbox.py NODE_FOLDER DATABASE unread                print each channel's unread count
    inbox.py NODE_FOLDER DATABASE read CHANNEL          print a channel's unread messages, and mark them read
    inbox.py NODE_FOLDER DATABASE say CHANNEL TEXT [ID] save a draft, which may answer a message. "@KEY" in it mentions that member
    inbox.py NODE_FOLDER DATABASE summaries             print what is new at each channel's keepers, without fetching it
    inbox.py NODE_FOLDER DATABASE newest CHANNEL        print a channel's newest messages, however far behind the inbox is
    inbox.py NODE_FOLDER DATABASE skip CHANNEL          give up a channel's backlog, and go on with its newest messages

Kill it or the node at any moment: each message is stored and counted once, and each draft is sent once.
If the node's folder is wiped or restored, it reads the channels again and passes over what it has.
In an owned channel it follows the moderators' bans and redactions.
"""
import base64
import hmac
import http.client
import json
import re
import sqlite3
import sys
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))  # a proxy must not see the requests
SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA secure_delete = ON;
-- position is where to read on from. gap is 1 if retention removed messages before they were read.
CREATE TABLE IF NOT EXISTS channels (id TEXT PRIMARY KEY, position TEXT NOT NULL, gap INTEGER NOT NULL DEFAULT 0);
CREATE TABLE IF NOT EXISTS messages (
    seq INTEGER PRIMARY KEY AUTOINCREMENT, channel TEXT NOT NULL, id TEXT NOT NULL, author TEXT NOT NULL,
    arrived TEXT, payload BLOB NOT NULL, unread INTEGER NOT NULL, UNIQUE (channel, id));
CREATE INDEX IF NOT EXISTS unread ON messages (channel) WHERE unread;
-- A send may reach the log twice, under two IDs. Its post is the same.
CREATE TABLE IF NOT EXISTS posts (channel TEXT NOT NULL, post TEXT NOT NULL, PRIMARY KEY (channel, post));
-- What it takes to judge a message of an owned channel again, whether or not it is shown.
CREATE TABLE IF NOT EXISTS headers (
    channel TEXT NOT NULL, id TEXT NOT NULL, post TEXT NOT NULL, author TEXT NOT NULL, under TEXT NOT NULL, PRIMARY KEY (channel, id));
CREATE INDEX IF NOT EXISTS tries ON headers (channel, post);
-- key is random, since a row's number comes again once the row is deleted. A void message returns under its post, as refused.
CREATE TABLE IF NOT EXISTS drafts (
    key TEXT PRIMARY KEY, channel TEXT NOT NULL, payload BLOB NOT NULL, answers TEXT NOT NULL, refusal TEXT);
"""
RETRY_SECONDS = 0.2
# The stream carries a comment every 15 s, so a longer silence means that the node is gone.
SILENCE_SECONDS = 40
SCREENFUL = 50
JUDGED_AT_ONCE = 1000  # a request holds 1 MiB
ERASED, UNSUPPORTED = b"(removed by a moderator)", b"(needs a later version of Skein)"

Json = dict[str, Any]


def sign(key: str, text: str) -> str:
    return hmac.new(key.encode(), text.encode(errors="replace"), "sha256").hexdigest()


def credential(folder: Path, url: str) -> str:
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


def line_of(message: Json) -> str:
    """Describes a previewed message."""
    payload = ERASED if message.get("erased") else UNSUPPORTED if message.get("unsupported") else base64.b64decode(message["payload"])
    text = "(hidden)" if message.get("void") else payload.decode(errors="backslashreplace")
    return f"{message['id']} {message['author'][:8]} {text!r}" + (" (mentions you)" if message.get("mentioned") else "")


def question_of(message: Json) -> str:
    """Returns the ID that a message in the chat page's format answers, or an empty string."""
    try:
        question = json.loads(base64.b64decode(message["payload"]))["reply_to"]
    except (ValueError, KeyError, TypeError, RecursionError):
        return ""
    return question if isinstance(question, str) and re.fullmatch(r"[0-9]{1,18}-[0-9a-f]{40}", question) else ""


def mentioned_in(payload: bytes) -> list[str]:
    """Returns the keys that a text names after an @, each once."""
    return sorted({key.decode() for key in re.findall(rb"@([0-9a-f]{64})\b", payload)})


class Inbox:
    """One connection to the database. Each thread has its own."""

    def __init__(self, folder: str, database: str) -> None:
        self.folder = Path(folder)
        self.db = sqlite3.connect(database, timeout=60)
        self.db.executescript(SCHEMA)
        self.reasons: dict[str, str] = {}  # by key, why a draft last had to wait

    def request(self, path: str, body: bytes | None = None, key: str = "") -> http.client.HTTPResponse:
        url = (self.folder / "url").read_text()
        headers = {"Authorization": "Bearer " + credential(self.folder, url), "Idempotency-Key": key}
        request = urllib.request.Request(url + path, body, headers)
        response: http.client.HTTPResponse = DIRECT.open(request, timeout=SILENCE_SECONDS)
        return response

    def receive(self) -> None:
        """Stores what follows the stored positions, until the stream ends."""
        with self.request("/v1/node") as node:
            me = json.load(node)["key"]
        after = dict(self.db.execute("SELECT id, position FROM channels"))
        with self.request("/v1/stream", json.dumps({"after": after}).encode()) as stream:
            for line in stream:
                if not line.startswith(b"data: ") or not line.endswith(b"\n"):
                    continue  # a comment, an event's name, or the cut end of a stream
                event = json.loads(line.removeprefix(b"data: "))
                if "code" not in event:
                    self.store(event, me)
                elif not self.recover(event):
                    return

    def store(self, entry: Json, me: str) -> None:
        channel = entry["channel"]
        with self.db:  # The message, its unread mark and the position are one transaction.
            for message in self.judge(channel, entry["change"]) if "change" in entry else [entry]:
                self.put(channel, message, me)
            self.move(channel, entry["position"])
        if "id" in entry:
            print(channel, entry["id"], flush=True)

    def put(self, channel: str, message: Json, me: str) -> None:
        """Makes the inbox agree with a message's marks."""
        self.note_header(channel, message)
        post = (channel, message["post"])
        if message.get("erased"):
            self.db.execute("DELETE FROM drafts WHERE channel = ? AND key = ?", post)
            self.db.execute(
                "UPDATE messages SET payload = ?, unread = 0 WHERE (channel, id) IN (SELECT channel, id FROM headers WHERE channel = ? AND post = ?)",
                (ERASED, *post))
        stored = self.db.execute("SELECT payload FROM messages WHERE channel = ? AND id = ?", (channel, message["id"])).fetchone()
        if message.get("void") and self.db.execute("DELETE FROM messages WHERE channel = ? AND id = ?", (channel, message["id"])).rowcount:
            self.db.execute("DELETE FROM posts WHERE channel = ? AND post = ?", post)
        if self.db.execute("SELECT 1 FROM posts WHERE channel = ? AND post = ?", post).fetchone():
            return
        if not message.get("void"):
            self.add(channel, message, me)
        elif message["author"] == me and not message.get("erased"):  # The node may have trimmed its text.
            text = stored[0] if stored else base64.b64decode(self.fetch(channel, message["id"]).get("void_text", ""))
            if text and self.db.execute("INSERT OR IGNORE INTO drafts VALUES (?, ?, ?, '', 'void')", (message["post"], channel, text)).rowcount:
                print("a mute or ban has made your message void:", text, file=sys.stderr)

    def add(self, channel: str, message: Json, me: str) -> None:
        """Stores a post that the inbox lacks."""
        if message.get("repeat") or "payload" not in message:  # its first try was trimmed unread, or it was void until now
            message = self.fetch(channel, message["id"])
            if "post" not in message or message.get("void"):
                return
        payload = ERASED if message.get("erased") else UNSUPPORTED if message.get("unsupported") else base64.b64decode(message["payload"])
        unread = message["author"] != me and not message.get("erased")
        self.db.execute("DELETE FROM drafts WHERE channel = ? AND key = ?", (channel, message["post"]))
        self.db.execute("INSERT INTO posts VALUES (?, ?)", (channel, message["post"]))
        self.db.execute(
            "INSERT OR IGNORE INTO messages VALUES (NULL, ?, ?, ?, ?, ?, ?)",
            (channel, message["id"], message["author"], message.get("arrived"), payload, unread))

    def fetch(self, channel: str, message: str) -> Json:
        with self.request(f"/v1/channels/{channel}/messages/{message}") as reply:
            return dict(json.load(reply))

    def note_header(self, channel: str, message: Json) -> None:
        if "under" in message:
            self.db.execute("INSERT OR IGNORE INTO headers VALUES (:channel, :id, :post, :author, :under)", message | {"channel": channel})

    def judge(self, channel: str, change: Json) -> list[Json]:
        """Returns the messages that a change names with their present marks, the void ones first. The node may have trimmed them."""
        unnoted = "SELECT id FROM messages WHERE channel = :c EXCEPT SELECT id FROM headers WHERE channel = :c"  # by an earlier version
        for message, in self.db.execute(unnoted, {"c": channel}).fetchall():
            self.note_header(channel, self.fetch(channel, message))
        named = self.db.execute(
            """SELECT id, post, author, under FROM headers WHERE channel = ?
               AND (author IN (SELECT value FROM json_each(?)) OR post IN (SELECT value FROM json_each(?))) ORDER BY rowid""",
            (channel, json.dumps(change["keys"]), json.dumps(change["posts"])))
        judged: list[Json] = []
        while rows := named.fetchmany(JUDGED_AT_ONCE):
            headers = [{"post": post, "author": author, "under": under} for _, post, author, under in rows]
            with self.request(f"/v1/channels/{channel}/verdicts", json.dumps({"messages": headers}).encode()) as reply:
                verdicts = json.load(reply)["verdicts"]
            judged += [{"id": row[0]} | header | verdict for row, header, verdict in zip(rows, headers, verdicts) if not verdict["unknown"]]
        return sorted(judged, key=lambda message: not message["void"])

    def move(self, channel: str, position: str) -> None:
        self.db.execute(
            "INSERT INTO channels (id, position) VALUES (?, ?) ON CONFLICT DO UPDATE SET position = excluded.position",
            (channel, position))

    def recover(self, problem: Json) -> bool:
        """Acts on an error in the stream, and returns whether this stream is still of use."""
        print(problem["error"], file=sys.stderr)
        with self.db:
            if problem["code"] == "trimmed":
                self.move(problem["channel"], problem["start"])
                self.db.execute("UPDATE channels SET gap = 1 WHERE id = ?", (problem["channel"],))
                return True
            if problem["code"] == "stale_position":
                self.move(problem["channel"], "")
                return False
        return "channel" in problem  # one channel's fault must not hold up the others

    def send_drafts(self) -> None:
        """Sends each channel's drafts in order, up to the first that must wait."""
        waiting: set[str] = set()
        drafts = self.db.execute("SELECT key, channel, payload, answers FROM drafts WHERE refusal IS NULL ORDER BY rowid")
        for key, channel, payload, answers in drafts.fetchall():
            if channel in waiting:
                continue
            try:
                if not self.send(key, channel, payload, answers.strip()):
                    self.tell(key, "no member in reach has the message that it answers; later drafts go first")
                    continue
                with self.db:  # A crash before this sends the draft again, and its key makes that harmless.
                    self.db.execute("DELETE FROM drafts WHERE key = ?", (key,))
            except urllib.error.HTTPError as error:
                reason = json.load(error)["error"]
                if error.code in (401, 404, 409, 429) or error.code >= 500:  # 404, 409: a wiped node must join and catch up
                    self.tell(key, reason)
                    waiting.add(channel)
                    continue
                print("a draft was refused:", reason, file=sys.stderr)
                with self.db:
                    self.db.execute("UPDATE drafts SET refusal = ? WHERE key = ?", (reason, key))

    def send(self, key: str, channel: str, payload: bytes, answers: str) -> bool:
        """Sends a draft, unless the node has yet to get what it answers. It names that, unless the node has skipped or forgotten it."""
        path = f"/v1/channels/{urllib.parse.quote(channel, safe='')}"
        messages = f"{path}/messages?mentions={','.join(mentioned_in(payload))}"
        try:
            self.request(f"{messages}&answers={urllib.parse.quote(answers)}", payload, key).close()
            return True
        except urllib.error.HTTPError as error:
            if error.code != 409:  # unknown_answer or forgotten_answer
                raise
            with self.request(path) as reply:
                status = json.load(reply)
            if not status["synced"]:
                raise
            forgotten = json.load(error)["code"] == "forgotten_answer"
        if not forgotten and int(answers.partition("-")[0]) >= status["floor"] and answers not in status["gaps"]:
            return False
        self.request(messages, payload, key).close()
        return True

    def tell(self, key: str, reason: str) -> None:
        if self.reasons.get(key) != reason:
            print("a draft waits:", reason, file=sys.stderr)
        self.reasons[key] = reason

    def unread(self) -> None:
        counts = "SELECT id, (SELECT count(*) FROM messages WHERE channel = c.id AND unread), gap FROM channels c ORDER BY id"
        for channel, count, gap in self.db.execute(counts):
            print(channel, count, *["(some messages were removed unread)"] * gap)

    def read(self, channel: str) -> None:
        unread = "SELECT seq, id, author, payload FROM messages WHERE channel = ? AND unread ORDER BY seq"
        last = 0
        for last, message, author, payload in self.db.execute(unread, (channel,)).fetchall():
            print(message, author[:8], repr(payload.decode(errors="backslashreplace")))
        with self.db:  # only as far as was shown, since more may have arrived
            self.db.execute("UPDATE messages SET unread = 0 WHERE channel = ? AND unread AND seq <= ?", (channel, last))

    def summaries(self) -> None:
        with self.request("/v1/summaries") as reply:
            for summary in json.load(reply)["summaries"]:
                if "error" in summary:
                    print(summary["channel"], f"({summary['error']})")
                else:
                    print(summary["channel"], summary["new"], line_of(summary["newest"]) if "newest" in summary else "")
                    for mention in summary.get("mentions", []):
                        print("  mentions you:", mention)
                    if summary.get("more_mentions"):
                        print("  (there may be more mentions)")

    def newest(self, channel: str) -> None:
        """Prints a preview, and stores none of it: the stream brings each message later. A reply comes with its question."""
        path = f"/v1/channels/{urllib.parse.quote(channel, safe='')}/preview"
        with self.request(f"{path}?limit={SCREENFUL}") as reply:
            page = [message for message in json.load(reply)["messages"] if not message.get("void")]
        shown = {message["id"] for message in page}
        for message in page:
            question = question_of(message)
            if question and question not in shown:
                print(">", self.quote(f"{path}/{question}"))
            print(line_of(message))

    def quote(self, path: str) -> str:
        try:
            with self.request(path) as reply:
                return line_of(json.load(reply))
        except urllib.error.HTTPError as error:
            if error.code != 404:
                raise
            return "(a message that the keepers do not have)"

    def skip(self, channel: str) -> None:
        self.request(f"/v1/channels/{urllib.parse.quote(channel, safe='')}/skip", b"").close()

    def say(self, channel: str, text: str, answers: str = "") -> None:
        with self.db:
            self.db.execute("INSERT INTO drafts VALUES (?, ?, ?, ?, NULL)", (str(uuid.uuid4()), channel, text.encode(), answers))


def repeat(folder: str, database: str, step: Callable[[Inbox], None]) -> None:
    inbox = Inbox(folder, database)
    while True:
        try:
            step(inbox)
        except (OSError, http.client.HTTPException, sqlite3.OperationalError) as error:
            print("trying again:", error, file=sys.stderr)
        time.sleep(RETRY_SECONDS)


def main(arguments: list[str]) -> None:
    match arguments:
        case [folder, database, "follow"]:
            Inbox(folder, database).db.close()  # the tables are made before two threads race to
            threading.Thread(target=repeat, args=(folder, database, Inbox.send_drafts), daemon=True).start()
            repeat(folder, database, Inbox.receive)
        case [folder, database, "unread"]:
            Inbox(folder, database).unread()
        case [folder, database, "read", channel]:
            Inbox(folder, database).read(channel)
        case [folder, database, "say", channel, text, *answers] if channel.strip(". ") and len(answers) <= 1:
            Inbox(folder, database).say(channel, text, *answers)
        case [folder, database, "summaries"]:
            Inbox(folder, database).summaries()
        case [folder, database, "newest" | "skip" as command, channel] if channel.strip(". "):
            inbox = Inbox(folder, database)
            try:
                inbox.newest(channel) if command == "newest" else inbox.skip(channel)
            except urllib.error.HTTPError as error:
                sys.exit(json.load(error)["error"])
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main(sys.argv[1:])
