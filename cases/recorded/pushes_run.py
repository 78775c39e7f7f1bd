#!/usr/bin/env python3
"""Runs phones that wake only to write or for a push, in many channels, while their keepers fail. Records what they send and get, for pushes_check.py.

usage: pushes_run.py SKEIN SEED MODE     It needs `ntfy`, and for flaky `nginx`. KEEP and the fleet's part of MODE are as for apps_run.py, so give at least keepers=N.

  owned     the first phone redacts and bans       gateway   ntfy restarts       churn   phones change and end subscriptions
  twins     two pairs of phones share a key        clocks    wall clocks step    pauses  phones pause and resume channels
  flaky     endpoints fail in turn, and one always purges    with owned: a flood follows a message, and is purged
  channels=N phones=N lazy=N (further phones, which only show notifications) rate=N secs=N loss=PERCENT trip=MS"""
from apps_run import *
from clock import shift_clock
from ntfy import Endpoint, Gateway
import pushes_check

class Front:
    """An nginx before ntfy. It fails the posts to each topic that has a file: with a status, or by never answering."""
    url, FAULTS = Gateway.url + ":8080", ["hang", "401", "429", "500", "503"]

    def __init__(self, run: Run):
        self.run, self.rng, self.dir = run, random.Random(sys.argv[2] + " front"), run.net.folder + "/front"
        self.deaf = socket.create_server((Gateway.ip, 8081))
        special = {"hang": f"proxy_pass {Gateway.url}:8081", "429": "add_header Retry-After 10 always; return 429"}
        rules = "".join(f"if (-f {self.dir}$uri.{fault}) {{ {special.get(fault, 'return ' + fault)}; }} " for fault in self.FAULTS)
        os.mkdir(self.dir)
        with open(conf := self.dir + "/conf", "w") as f:
            f.write("daemon off; master_process off; user root; pid pid; error_log stderr emerg; events { worker_connections 4096; } http { access_log off; "
                    + "".join(f"{kind}_temp_path temp; " for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
                    + f"server {{ listen {Gateway.ip}:8080; location / {{ {rules} proxy_pass {Gateway.url}; }} }} }}")
        self.proc = subprocess.Popen(["nginx", "-e", "stderr", "-p", self.dir, "-c", conf])

    def fail(self, end: Endpoint, fault: str) -> str:
        open(path := f"{self.dir}/{end.topic}.{fault}", "w").close()
        return path

    def live(self) -> None:
        while self.run.pause(self.rng.uniform(15, 25)):
            t0, paths = now(), [self.fail(end, self.rng.choice(self.FAULTS)) for p in self.rng.sample(self.run.apps, 3) for end in p.endpoints]
            sleep(self.rng.choice([2, 6, 12]))
            for path in paths:
                os.remove(path)
            self.run.record["faults"].append(dict(app="front", kind="flaky", t0=t0, t1=now()))

class Phone(App):
    """Does one job at a time, and then sleeps. Half the phones' processes are then killed."""
    def __init__(self, run: Run, i: int, lazy: bool):
        super().__init__(run, f"p{i}", run.home(i % 4 == 3), {}, 0)
        self.lazy, self.cold, self.jobs, self.due, self.positions, self.busy = lazy, i % 4 in (1, 2), queue.Queue(), set(), {}, False
        self.endpoints = [Endpoint(run.gateway, lambda text, n=n: self.pushed(n, text)) for n in range(2)]
        self.chosen: dict[str, int | None] = {}
        self.paused: set[str] = set()

    def pushed(self, endpoint: int, text: bytes) -> None:
        t, (status, reply) = now(), self.run.opener.call("POST", "/v1/push", text)
        self.note("pushes", t=t, taken_at=self.endpoints[endpoint].taken_at, endpoint=endpoint, status=status, **reply)
        if status == 200 and not self.lazy and reply["channel"] not in self.due:
            self.due.add(reply["channel"]), self.jobs.put((self.fetch, reply["channel"]))

    def subscribe(self, endpoint: int | None) -> None:
        self.chosen[self.channel] = endpoint
        row = self.note_subscription()
        while (answer := self.call("PUT", "/subscription?wait=10", {"endpoint": ""} if endpoint is None else self.endpoints[endpoint].subscription))[0] == 504:
            sleep(0.5)
        row.update(t1=now(), status=answer[0], reply=answer[1])

    def note_subscription(self) -> dict:
        return self.note("subscriptions", channel=self.channel, endpoint=None if self.channel in self.paused else self.chosen[self.channel], t0=now())

    def toggle(self) -> None:
        """Pauses or resumes, and waits until two keepers know that, and a third would have stopped pushing without them."""
        self.paused ^= {self.channel}
        row = self.note_subscription()
        self.ok("POST", "/pause" if self.channel in self.paused else "/resume"), self.ok("POST", "/wake")
        told = until(lambda: not self.status()["owed"], 120)
        row.update(t1=now() + 4, status=204 if told else 504, reply="still owed")

    def flood(self, channel: str, moderator: "Phone") -> None:
        self.channel = channel
        self.ok("POST", "/wake"), self.say(50), self.ok("POST", "/v1/node/sleep"), moderator.jobs.put((moderator.purge, channel, self))

    def purge(self, spammer: "Phone") -> None:
        seen, t0 = {m["post"] for m in self.catch_up()["log"]}, now()
        while (answer := self.call("PUT", f"/members/{spammer.key}", {"role": "none", "redact": True}, timeout=60))[0] != 204 and now() < t0 + 120:
            sleep(0.5)
        posts = [s["post"] for s in self.run.record["sends"] if (s["app"], s["channel"]) == (spammer.name, self.channel)]
        out = now() if self.catch_up()["by"] == "keepers" else float("inf")
        for target in [spammer.name, *posts]:
            self.note("acts", channel=self.channel, kind="purge", target=target, t0=t0, status=answer[0], reply=answer[1], out=out if target in seen else float("inf"))

    def catch_up(self) -> dict:
        t0, (status, reply) = now(), self.call("POST", "/sync?wait=10")
        by, t1 = status and self.local.headers["Skein-Synced-By"], now()
        return self.note("syncs", channel=self.channel, t0=t0, t1=t1, status=status, reply=reply, by=by, log=self.entries())

    def entries(self) -> list[dict]:
        return [{k: x[k] for k in ("id", "post", "crc", "erased", "void")} for m in self.log() if "change" not in m for x in [entry(m)]]

    def fetch(self) -> None:
        self.due.discard(channel := self.channel)
        if self.catch_up()["status"] != 204 and self.status().get("role") != "none":
            self.jobs.put((self.fetch, channel))

    def say(self, count: int) -> None:
        for _ in range(count):
            self.count += 1
            text = f"{self.name}-{self.count} ".ljust(self.rng.choice([40, 40, 200, 200, 3500, 6000]), "x")
            t0, reply = now(), self.ok("POST", "/messages", text.encode())
            self.note("sends", channel=self.channel, t0=t0, t1=now(), text=text, id=reply["id"], post=reply["post"])
        self.hand_over(reply["id"])

    def hand_over(self, id: str) -> None:
        if self.ok("GET", f"/messages/{id}?wait=8&until=kept").get("kept"):
            self.note("kept", channel=self.channel, id=id, t=now())
        else:
            self.jobs.put((self.hand_over, self.channel, id))

    def moderate(self) -> None:
        """Redacts the newest post or bans a lazy phone, and syncs before it sleeps."""
        if not (log := self.catch_up()["log"]):
            return
        victim = self.rng.choice([p for p in self.run.apps if p.lazy and "--key-file" not in p.flags])
        kind, target, request = ("ban", victim.name, ("PUT", f"/members/{victim.key}", {"role": "none"})) if self.rng.random() < 0.2 else ("redact", log[-1]["post"], ("POST", "/redactions", {"posts": [log[-1]["post"]]}))
        t0, (status, reply) = now(), self.call(*request)
        row = self.note("acts", channel=self.channel, kind=kind, target=target, t0=t0, status=status, reply=reply, out=float("inf"))
        if self.catch_up()["by"] == "keepers":
            row["out"] = now()

    def rest(self) -> None:
        self.ok("POST", "/v1/node/sleep")
        if self.cold:
            self.kill()

    def live(self) -> None:
        self.flags += ("--asleep",)
        while True:
            job, channel, *args = self.jobs.get()
            if self.run.over:
                return
            self.busy, self.channel = True, channel
            if self.cold:
                self.start()
            self.ok("POST", "/wake"), job(*args), self.rest()
            self.busy = False

def case(net: Net) -> tuple[bool, str]:
    sh("mount", "-t", "tmpfs", "-o", "size=6G", "disks", net.folder), internet(net)
    line, run, rng = far(), Run(net), random.Random(sys.argv[2])
    line(0.01, 0)
    run.gateway, fronts = Gateway(net), [Front(run) for _ in range("flaky" in MODE)]
    run.gateway.url = Front.url if fronts else Gateway.url
    run.keeper_flags += ["--push-gateway", run.gateway.url]
    fleet, introducer, count = Fleet(run), Host(net, "v4"), int(number("phones", 6))
    run.introduce(introducer, net.binary)
    run.opener = Host(net, "v4", "--asleep").start()
    phones = run.apps = [Phone(run, i, i >= count) for i in range(count + int(number("lazy", 2)))]
    for pair in [phones[2:4], [phones[1], phones[-1]]] * ("twins" in MODE):
        sh("openssl", "genpkey", "-algorithm", "ed25519", "-out", key := pair[0].disk + ".pem")
        for p in pair:
            p.flags += ("--key-file", key)
    # It is not judged. Its endpoint always fails, and it writes the floods.
    pests = [Phone(run, 100, True) for _ in range("flaky" in MODE or "purges" in MODE)]
    for front in fronts:
        front.fail(pests[0].endpoints[0], "500")
    for p in phones + pests:
        p.start()
    invites = []
    for _ in range(int(number("channels", 30))):
        phones[0].create(name=NAME, introducers=[introducer.at4], **{"owner_key": rng.randbytes(32).hex()} if "owned" in MODE else {})
        phones[0].ok("PUT", "/fleet", {"fleet": fleet.text}, timeout=40), invites.append(phones[0].invite())
    channels = [run.opener.join(invite).channel for invite in invites]
    def enter(phone: Phone) -> None:
        for invite in invites:
            phone.join(invite)
        for phone.channel in channels:
            phone.subscribe(0)
    for t in [net.spawn(enter, p) for p in phones + pests]:
        t.join()
    for p in pests:
        p.rest()
    for p in phones:
        p.rest(), net.spawn(p.live)
    line(number("trip", 90) / 1000, number("loss", rng.choice([10, 15, 20])) / 100)
    def restart_gateway() -> None:
        while run.pause(fleet.rng.uniform(20, 50)):
            t0 = now()
            run.gateway.proc.kill(), run.gateway.proc.wait(), sleep(fleet.rng.choice([1, 5, 12])), run.gateway.start()
            run.record["faults"].append(dict(app="gateway", kind="gateway", t0=t0, t1=now()))
    def step_clocks() -> None:
        draw = random.Random(sys.argv[2] + " clocks")
        while run.pause(draw.uniform(2, 12)):
            machine = draw.choice(fleet.keepers * 2 + [p for p in phones if not p.cold])
            with machine.busy if isinstance(machine, Keeper) else contextlib.nullcontext():
                if machine.proc.poll() is None:
                    shift_clock(machine.proc, draw.choice([0, 0, 300, -300, 7200, -7200])), machine.note("faults", kind="clock", t0=now(), t1=now())
    def flood() -> None:
        draw = random.Random(sys.argv[2] + " floods")
        for channel in draw.sample(channels, len(channels)):
            if not run.pause(draw.uniform(10, 30)):
                return
            (phone := draw.choice(phones[:count])).jobs.put((phone.say, channel, 1)), pests[0].flood(channel, phones[0])
    run.record["began"] = now()
    run.lives += [net.spawn(life) for life in [f.live for f in fronts] + [step_clocks] * ("clocks" in MODE) + [flood] * ("purges" in MODE)]
    run.lives += [net.spawn(x.live) for x in (fleet, *fleet.keepers)] + [net.spawn(restart_gateway) for _ in range("gateway" in MODE)]
    while now() < run.record["began"] + number("secs", 150):
        sleep(rng.expovariate(number("rate", 1)))
        phone, (channel,) = rng.choice(phones[:count]), rng.choices(channels, [1 / (i + 2) for i in range(len(channels))])
        phone.jobs.put((phone.say, channel, rng.choice([1, 1, 1, 3])))
        if "owned" in MODE and rng.random() < 0.2:
            phones[0].jobs.put((phones[0].moderate, channel))
        if "churn" in MODE and rng.random() < 0.3:
            (phone := rng.choice(phones)).jobs.put((phone.subscribe, channel, rng.choice([0, 1, 1, None])))
        if "pauses" in MODE and rng.random() < 0.2:
            (phone := rng.choice(phones[count:])).jobs.put((phone.toggle, channel))
    run.quiet = True
    for life in run.lives:
        life.join()
    run.record["calm"] = now()
    idle = lambda: not any(p.busy or p.jobs.qsize() for p in phones)
    until(idle, 150), sleep(pushes_check.PATIENCE), until(idle, 60)
    run.record["busy"], run.over = [p.name for p in phones if p.busy], True
    for p in (p for p in phones if p.name not in run.record["busy"]):
        if p.cold:
            p.start()
        for channel in channels:
            p.channel = channel
            p.note("finals", channel=channel, log=p.entries())
    run.record["leaks"] = [f"{k.name}: {place}" for k in fleet.keepers for place in k.leaks()]
    record = pickle.loads(pickle.dumps(dict(run.record)))
    if keep := os.environ.get("KEEP"):
        os.makedirs(keep, exist_ok=True), pickle.dump(record, open(keep + "/record", "wb")), sh("sh", "-c", f"cp {net.folder}/*.err {keep}")
    return pushes_check.report(record)

launch(case, limit=int(number("secs", 150)) + 480)
