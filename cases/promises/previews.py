"""For the cases on previews: a record that also holds what each phone has previewed."""
from feeds import *


class Previews(Record):
    def __init__(self, net: Net):
        super().__init__(net)
        self.shown: dict[Node, set[str]] = collections.defaultdict(set)
        # after has, for each answer, all that its author had previewed.
        self.after: dict[str, set[str]] = {}
        self.calls = collections.Counter()

    def page(self, phone: Node, query: str = "limit=50") -> list[dict]:
        """Returns no messages if the call has failed."""
        status, reply = phone.call("GET", f"/preview?{query}&wait=8")
        self.calls["page", status] += 1
        self.expect(status in (0, 200, 401, 409, 504), f"a preview gave {status} {reply}")
        page = reply.get("messages", [])
        ids = [m["id"] for m in page]
        self.expect(len(set(ids)) == len(ids), "a page has a message twice")
        for at, m in enumerate(page):
            self.expect(m.get("erased") or self.texts.get(m["id"]) in (None, base64.b64decode(m["payload"]).decode()), "a page has an altered message")
            self.expect(not ({self.follows.get(m["id"])} | self.after.get(m["id"], set())) & set(ids[at + 1:]), "a page is out of order")
        self.shown[phone] |= set(ids)
        return page

    def answer(self, phone: Node, question: str) -> str:
        """Retries under one key. A node that has restarted must preview the question again."""
        key, shown = os.urandom(8).hex(), set(self.shown[phone])
        end = now() + 60
        while "id" not in (reply := phone.call("POST", f"/messages?answers={question}", key.encode(), {"Idempotency-Key": key})[1]):
            if reply.get("code") == "unknown_answer":
                phone.call("GET", f"/preview/{question}?wait=5")
            elif reply.get("code") not in (None, "busy", "unauthorized") or now() > end:
                raise RuntimeError(f"an answer of phone {phone.n} got {reply}")
            sleep(0.2)
        id = reply["id"]
        self.texts[id], self.sent_at[id], self.follows[id], self.after[id] = key, now(), question, shown - {id}
        self.sent[phone].append(id)
        return id

    def check_log(self, reader: Node) -> None:
        super().check_log(reader)
        place = {id: at for at, id in enumerate(reader.ids())}
        early = [id for id, shown in self.after.items() if id in place and any(place.get(s, len(place)) > place[id] for s in shown)]
        self.expect(not early, f"phone {reader.n} has {len(early)} answers before what their authors had previewed")

    def check_skipper(self, reader: Node, owed: set[str]) -> None:
        """Its log has each message at most once, in order unless marked late, and lacks only what lies under a gap."""
        self.expect(reader.call("POST", "/sync?by=keepers&wait=60", timeout=80)[0] == 204, f"skipper {reader.n} cannot sync: {reader.brief()}")
        owed = owed | set(self.sent.get(reader, []))
        until(lambda: owed <= set(reader.ids()), 20, 1)
        log = [m for m in reader.log() if "change" not in m]
        place = {m["id"]: at for at, m in enumerate(log)}
        height = lambda id: int(id.split("-")[0])
        top = max(map(height, reader.status()["gaps"]), default=0)
        pairs = [*self.follows.items(), *(pair for ids in self.sent.values() for pair in zip(ids[1:], ids)), *((id, s) for id, shown in self.after.items() for s in shown)]
        early = [(a, b) for a, b in pairs if a in place and place.get(b, -1) > place[a] and not log[place[b]].get("late")]
        self.expect(len(place) == len(log), f"skipper {reader.n} has a message twice")
        self.expect(not early, f"skipper {reader.n} has {len(early)} messages after their answers, with no mark")
        self.expect(owed <= place.keys(), f"skipper {reader.n} lacks {len(owed - place.keys())} of its own or previewed messages: {reader.brief()}")
        self.expect(all(id in place or height(id) <= top for id in self.texts), f"skipper {reader.n} lacks messages above its gaps: {reader.brief()}")
        self.calls["skipped", reader.n] = len(self.texts.keys() - place.keys())
