"""For the cases on the feed: phones that reach only their keepers, and a record of what they send and get."""
import os, sys
sys.dont_write_bytecode = True
from bulk import bulk, got_bytes, sent_bytes
from fleet import *


def thin(node: Node, mbit: float) -> None:
    """Limits what a node can receive."""
    sh("tc", "qdisc", "replace", "dev", f"v{node.n}", "root", "tbf", "rate", f"{mbit}mbit", "burst", "8k", "latency", "200ms")


def sleeper(via: Node, **options: int) -> Node:
    """Returns a new member that has synced with the keepers, and is asleep."""
    phone = Node(via.net).start().join(via, **options)
    phone.ok("POST", "/sync?by=keepers", timeout=40)
    phone.ok("POST", "/v1/node/sleep")
    phone.flags = ("--asleep",)
    return phone


def keep_apart(phones: list[Node]) -> None:
    phones[0].net.cut("apart", phones, phones)


def source_of(reader: Node, fleet: Fleet) -> Node:
    """Returns the keeper that sends a reader the most in the next second."""
    rules = "".join(f"ip saddr {k.ip} counter; " for k in fleet.keepers)
    def count() -> str:
        sh("nft", "-f", "-", text=f"table ip source {{ chain c {{ type filter hook input priority 0; {rules} }}; }}")
        sleep(1)
        counted = sh("nft", "-j", "list table ip source")
        sh("nft", "delete table ip source")
        return counted
    found = json.loads(reader.net.inside(reader.ns, count))["nftables"]
    sent = [row["rule"]["expr"][1]["counter"]["bytes"] for row in found if "rule" in row]
    return fleet.keepers[sent.index(max(sent))]


def metric(keeper: Node, name: str) -> float:
    """Reads a figure of a keeper that runs with --metrics 127.0.0.1:7001."""
    connection = keeper.dial(10)
    connection.request("GET", "/metrics")
    lines = connection.getresponse().read().decode().splitlines()
    return sum(float(line.split()[1]) for line in lines if line.startswith(f"skein_keeper_{name}"))


def roll_back(keeper: Node) -> None:
    """Puts back the copy of its folder that ends in .old. It overwrites the files in place, so that the keeper cannot tell."""
    for path in glob.glob(keeper.dir + "/**", recursive=True):
        if os.path.isfile(path) and not os.path.exists(keeper.dir + ".old" + path[len(keeper.dir):]):
            os.remove(path)
    sh("cp", "-a", keeper.dir + ".old/.", keeper.dir)


def await_whole(fleet: Fleet) -> None:
    def whole() -> bool:
        statuses = [k["status"] for k in json.loads(fleet.command("status", "--json"))["keepers"]]
        return all(s and s["ready"] == s["seats"] and not s["unfilled"] for s in statuses)
    if not until(whole, 60, 0.5):
        raise RuntimeError("the fleet is not whole after a minute")


class Record:
    """What the authors of one channel have sent, and what is wrong with the answers that its members have got."""

    def __init__(self, net: Net):
        self.net, self.writing, self.threads = net, True, []
        self.texts: dict[str, str] = {}
        self.sent: dict[Node, list[str]] = collections.defaultdict(list)
        self.sent_at: dict[str, float] = {}
        # follows has, for each message, the last one that its author had read.
        self.follows: dict[str, str] = {}
        # kept has, for each author, how many of its messages are known to be kept.
        self.kept: dict[Node, int] = collections.Counter()
        # turns lets one thread at a time send for an author. Otherwise `sent` might not be in the order of sending.
        self.turns: dict[Node, threading.Lock] = {}
        self.syncs, self.wrong = collections.Counter(), []

    def send(self, author: Node, size: int = 200) -> str:
        with self.turns.setdefault(author, threading.Lock()):
            return self.send_alone(author, size)

    def send_alone(self, author: Node, size: int) -> str:
        text, began = payload(f"{author.n}-{len(self.sent[author])}-{os.urandom(4).hex()}", size), now()
        read = [m["id"] for m in author.ok("GET", "/messages?before=end&limit=1")["messages"] if "id" in m]
        while "id" not in (reply := author.post(text, text[:30].split()[0])[1]):
            if reply.get("code") not in ("busy", "full"):
                raise RuntimeError(f"a send got {reply}")
            sleep(0.1)
        id = reply["id"]
        self.texts[id], self.sent_at[id] = text, began
        self.follows.update((id, last) for last in read)
        self.sent[author].append(id)
        return id

    def note_kept(self, author: Node) -> bool:
        """Waits up to 10 s for an author's last message. That is kept only with all its earlier ones."""
        count = len(self.sent[author])
        is_kept = count > 0 and kept(author, self.sent[author][count - 1])
        if is_kept:
            self.kept[author] = max(self.kept[author], count)
        return is_kept

    def backlog(self, author: Node, sizes: list[int]) -> list[str]:
        ids = [self.send(author, size) for size in sizes]
        if not until(lambda: self.note_kept(author), 60):
            raise RuntimeError("the backlog was not kept")
        return ids

    def write(self, author: Node, rate: float, size: int = 200) -> None:
        """Has an author send until `stop`."""
        def send() -> None:
            due = now()
            while self.writing:
                self.send(author, size)
                due = max(due + 1 / rate, now() - 1)
                sleep(max(0, due - now()))
        def watch() -> None:
            while self.writing:
                self.note_kept(author), sleep(0.05)
        self.sent.setdefault(author, [])
        self.threads += [self.net.spawn(send), self.net.spawn(watch)]

    def stop(self) -> None:
        self.writing = False
        for thread in self.threads:
            thread.join()

    def sync(self, reader: Node, wait: float) -> bool:
        """Syncs by keepers. A success must have brought all that was known to be kept before."""
        owed = {id for author, count in list(self.kept.items()) if author is not reader for id in self.sent[author][:count]}
        synced = reader.call("POST", f"/sync?by=keepers&wait={wait}", timeout=wait + 20)[0] == 204
        self.syncs[synced] += 1
        if synced:
            last = reader.ok("GET", "/messages?before=end&limit=1")["messages"]
            log = reader.log()
            end = [m["position"] for m in log].index(last[0]["position"]) + 1 if last else 0
            self.expect(owed <= {m.get("id") for m in log[:end]}, f"phone {reader.n} was synced without a kept message")
        return synced

    def expect(self, holds: object, otherwise: str) -> None:
        if not holds:
            self.wrong.append(otherwise)

    def check_log(self, reader: Node) -> None:
        """The log must have every message once, as it was sent, and after all that its author had sent or read."""
        log = [m for m in reader.log() if "change" not in m]
        place = {m["id"]: i for i, m in enumerate(log)}
        pairs = [*self.follows.items(), *(pair for ids in self.sent.values() for pair in zip(ids[1:], ids))]
        altered = [m for m in log if not m.get("erased") and base64.b64decode(m["payload"]).decode() != self.texts.get(m["id"])]
        self.expect(self.texts.keys() <= place.keys(), f"phone {reader.n} lacks {len(self.texts.keys() - place.keys())} messages: {reader.brief()}")
        self.expect(len(place) == len(log), f"phone {reader.n} has a message twice")
        self.expect(not altered, f"phone {reader.n} has {len(altered)} messages that nobody sent")
        self.expect(all(place[later] > place.get(earlier, len(log)) for later, earlier in pairs if later in place), f"phone {reader.n} has messages out of order")
        self.expect(not any(m.get("late") or m.get("repeat") or m.get("void") for m in log), f"phone {reader.n} has marked messages")

    def verdict(self, phones: list[Node], figures: str = "") -> tuple[bool, str]:
        """Ends the writing, lets the phones sync, and checks their logs."""
        self.stop()
        for phone in phones:
            phone.ok("POST", "/v1/node/wake")
        for author in self.sent:
            self.expect(until(lambda: self.note_kept(author), 30), f"the last message of phone {author.n} is not kept")
        def finish(phone: Node) -> None:
            self.expect(self.sync(phone, 60), f"the last Sync of phone {phone.n} failed: {phone.brief()}")
            self.check_log(phone)
        for thread in [self.net.spawn(finish, phone) for phone in phones]:
            thread.join()
        tally = f"{len(self.texts)} messages; {self.syncs[True]} of {self.syncs.total()} Syncs succeeded"
        return not self.wrong, "; ".join([*dict.fromkeys(self.wrong), tally, *filter(None, [figures])])
