#!/usr/bin/env python3
"""Bob has slept through a megabyte of a large channel, and gets no long packet, so keepers confirm three of his messages that his own log lacks.
Then one of the events in EVENTS happens, named by an argument (by default `kill`). He writes again, and the line heals.
Right (docs/visits.md, docs/api.md): the three are never called saved or lost again, Pending lists them until the log has them,
and in the end Ann and Bob have each of his messages once and in order, with nothing pending or owed.
`keepers=SKEIN`, `ann=SKEIN` and `bob=SKEIN` run another release there. Bob's is replaced by this one at his next start."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
import struct
from backups import backup, restore
from fleet import *

OTHER = dict(word.split("=", 1) for word in sys.argv[2:] if "=" in word)

def crc32c(crc: int, data: bytes) -> int:
    crc ^= 0xffffffff
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82f63b78 * (crc & 1)
    return crc ^ 0xffffffff

def mark_large(node: Node) -> None:
    """Stores in a stopped node's settings that it has seen the channel with 100 members, which spares the case that many processes."""
    empty_journal(node.dir)
    for path in glob.glob(f"{node.dir}/**/{node.channel}.settings*", recursive=True):
        data = stored(path).data
        length, meta = struct.unpack(">I", data[8:12])[0], data[12:13 + data[12]]
        body, copies = data[12 + len(meta):][:length].replace(b'"fleet":{', b'"fleet":{"large":true,', 1), b""
        for _ in range(2):
            head = struct.pack(">II", crc32c(0, body), len(body)) + meta
            copies += struct.pack(">I", crc32c(len(copies), head)) + head + body
        with open(path, "wb") as f:
            f.write(copies)

class Story:
    def __init__(self, net: Net):
        self.net, self.wrong, self.sent, new = net, [], [], net.binary
        net.binary = OTHER.get("keepers", new)
        self.fleet = Fleet(net)
        net.binary = OTHER.get("ann", new)
        self.ann = ann = Node(net).start().create(owner_key="11" * 32)
        net.binary = OTHER.get("keepers", new)
        self.fleet.attach(ann), kept(ann, ann.send("welcome"))
        net.binary, self.invite, self.bob = OTHER.get("bob", new), ann.invite(), Node(net, "--outbox-limit", "5")
        bob = self.bob
        os.mkdir(bob.dir, 0o700), sh("mount", "-t", "tmpfs", "-o", "size=40m,mode=700", "tmpfs", bob.dir)
        bob.start().join(self.invite).ok("POST", "/sync?by=keepers", timeout=40)
        kept(bob, bob.send("hello")), sleep(2), bob.proc.terminate(), bob.proc.wait(), mark_large(bob)
        if not kept(ann, [ann.send(payload(f"photo{i}", 50_000)) for i in range(20)][-1]):
            raise RuntimeError("the backlog was not kept")
        net.rule("thin", f"ip daddr {bob.ip} meta length > 700")
        bob.flags += ("--asleep",)
        self.start()
        net.binary = new
        for i in range(3):
            if not kept(bob, self.say(f"early {i}")):
                raise RuntimeError("Bob's message was not kept")
        if set(self.sent) & set(bob.ids()):
            raise RuntimeError("Bob's log has his messages already")
        self.early = list(self.sent)

    def start(self) -> None:
        self.bob.start().ok("POST", "/v1/node/wake")

    def say(self, text: str) -> str:
        """Sends under a key, and retries while the node is busy."""
        until(lambda: self.bob.post(text, text)[0] // 100 == 2, 60, 0.5)
        self.sent.append(self.bob.send(text, text))
        return self.sent[-1]

    def pending(self, node: Node | None = None) -> list[dict]:
        return (node or self.bob).ok("GET", "/pending")["messages"]

    def expect(self, right: object, fault: str) -> None:
        if not right:
            self.wrong.append(fault)

    def expect_confirmed(self, when: str) -> None:
        bob = self.bob
        states, listed = [s["state"] for s in bob.ok("POST", "/states", {"ids": self.early})["states"]], [m["id"] for m in self.pending()] + bob.ids()
        self.expect(set(states) == {"confirmed"}, f"{when} they are {states}")
        self.expect(set(self.early) <= set(listed), f"{when} some are neither pending nor in the log")
        self.expect(not set(self.early) & {m["id"] for m in bob.ok("GET", "/outbox")["messages"]}, f"{when} some are listed as unconfirmed")

def kill(s: Story) -> None:
    for i in range(3):
        sleep(0.5), s.bob.kill(), s.net.isolate("offline", s.bob), s.start(), s.expect_confirmed("after a kill")
        s.expect(s.bob.send("early 1", "early 1") == s.early[1], "a retry made a new message")
        s.say(f"offline {i}"), s.net.heal("offline"), kept(s.bob, s.sent[-1])

def answer(s: Story) -> None:
    status, reply = s.bob.call("POST", f"/messages?answers={s.early[0]}", b"a correction")
    s.expect(status // 100 == 2, f"an answer to his own confirmed message gets {status} {reply}")
    s.sent += [reply["id"]] if status // 100 == 2 else []

def limit(s: Story) -> None:
    for i in range(20):
        status, reply = s.bob.post(f"more {i}")
        s.expect(status // 100 == 2 and s.bob.state(reply["id"], 5) == "confirmed", f"message {i} gets {status} {reply}")
        s.sent += [reply["id"]] if status // 100 == 2 else []

def full(s: Story) -> None:
    """A confirmation that comes while the disk is failing need not outlast a kill (docs/promises.md), but the earlier ones must."""
    s.net.isolate("offline", s.bob), s.say("before the disk fills")
    subprocess.run(["dd", "if=/dev/zero", f"of={s.bob.dir}/filler", "bs=4k"], capture_output=True)
    s.net.heal("offline")
    s.expect(s.bob.state(s.sent[-1], 8) == "confirmed", "a full disk holds up a confirmation")
    s.bob.kill(), s.net.isolate("offline", s.bob), s.start(), s.expect_confirmed("after a kill on a full disk")
    os.remove(s.bob.dir + "/filler"), s.net.heal("offline")

def restored(s: Story) -> None:
    tar = backup(s.bob)
    kept(s.bob, s.say("after the backup")), s.bob.kill(), sh("umount", s.bob.dir)
    restore(s.bob, tar, s.bob.channel).ok("POST", "/v1/node/wake"), s.expect_confirmed("after a restore"), s.net.heal("thin")

def outbox(s: Story) -> None:
    s.bob.kill(), empty_journal(s.bob.dir)
    for path in s.bob.file("outbox"), s.bob.file("spare"):
        os.remove(path)
    s.start(), sleep(3)
    status = s.bob.status()
    s.expect(not status["outbox_lost"], f"he is told that {status['outbox_lost']} unconfirmed messages are lost")
    s.net.heal("thin")

def leave(s: Story, how: str = "") -> None:
    s.bob.ok("DELETE", how)
    s.expect(until(lambda: not s.bob.ok("GET", "/v1/node")["leaving"], 30), "he is still leaving after 30 s")
    s.net.heal("thin"), s.bob.join(s.invite)

def discard(s: Story) -> None:
    leave(s, "?discard=true")

def wipe(s: Story) -> None:
    """Ann may have the messages, but is asleep. So only Bob can give them to the fleet."""
    s.ann.ok("POST", "/v1/node/sleep")
    for k in s.fleet.keepers:
        k.kill(), shutil.rmtree(k.dir)
    for k in s.fleet.keepers:
        s.fleet.start(k)
    sleep(8), s.fleet.command("accept-loss"), sleep(3), s.bob.ok("POST", "/v1/node/sleep"), s.bob.ok("POST", "/v1/node/wake")
    s.expect(until(lambda: not s.bob.ok("GET", f"/messages/{s.early[0]}").get("kept"), 20), "it is called kept by a fleet that has lost it")
    s.expect_confirmed("after the fleet's loss"), s.ann.ok("POST", "/v1/node/wake"), s.fleet.attach(s.ann), s.net.heal("thin")
    s.expect(until(lambda: kept(s.bob, s.early[-1]), 40), "it is not kept again")

def dead(s: Story) -> None:
    s.ann.ok("POST", "/v1/node/sleep"), kept(s.bob, s.say("only keepers have this"))
    for k in s.fleet.keepers:
        k.kill()
    s.ann.ok("POST", "/v1/node/wake"), s.net.heal("thin")
    s.expect(until(lambda: s.ann.has(s.sent[-1]), 60), "with no keepers, Ann does not get it from Bob")

def redact(s: Story) -> None:
    until(lambda: s.ann.has(s.early[1]), 20), s.ann.ok("POST", "/redactions", {"posts": [s.pending()[1]["post"]]}, timeout=40)
    s.bob.call("POST", "/sync?wait=5")
    s.expect(until(lambda: not any(base64.b64decode(m["payload"]) == b"early 1" for m in s.pending()), 20), "a redacted text is still pending")

def ban(s: Story) -> None:
    s.ann.ok("POST", "/v1/node/sleep"), kept(s.bob, s.say("last words")), s.ann.ok("POST", "/v1/node/wake")
    s.ann.ok("PUT", f"/members/{s.bob.key}", {"role": "none"}, timeout=40)
    s.expect(until(lambda: s.bob.status()["role"] == "none", 40), "he does not hear of his ban"), s.expect_confirmed("after a ban")
    s.ann.ok("PUT", f"/members/{s.bob.key}", {"role": "writer"}, timeout=40), s.net.heal("thin")

def banleave(s: Story) -> None:
    """A banned leaver keeps its copy in case the ban is lifted (docs/abuse.md)."""
    s.ann.ok("PUT", f"/members/{s.bob.key}", {"role": "none"}, timeout=40)
    s.expect(until(lambda: s.bob.status()["role"] == "none", 40), "he does not hear of his ban"), s.bob.ok("DELETE", "")
    sleep(3), s.ann.ok("PUT", f"/members/{s.bob.key}", {"role": "writer"}, timeout=40), s.net.heal("thin"), s.bob.join(s.invite)

EVENTS = [kill, answer, limit, full, restored, outbox, leave, discard, wipe, dead, redact, ban, banleave]

def case(net: Net) -> tuple[bool, str]:
    s = Story(net)
    next((event for event in EVENTS if event.__name__ in sys.argv), kill)(s)
    s.say("the last one"), net.heal("thin")
    for name, node in ("Ann", s.ann), ("Bob", s.bob):
        until(lambda: set(s.sent) <= set(node.ids()), 60, 0.5)
        got = [id for id in node.ids() if id in s.sent]
        s.expect(got == s.sent, f"{name} has his {len(s.sent)} messages in the order {[s.sent.index(id) for id in got]}")
    at_rest = lambda: not s.pending() and not any(s.bob.status()[count] for count in ("owed", "outbox_lost", "overtaken", "catching_up"))
    s.expect(until(at_rest, 30), f"Bob has {len(s.pending())} pending, and {s.bob.brief()}")
    return not s.wrong, "; ".join(s.wrong) or f"all {len(s.sent)} came once and in order"

launch(case)
