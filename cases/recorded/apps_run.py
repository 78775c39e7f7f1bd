#!/usr/bin/env python3
"""Runs apps on real nodes, behind NAT and over a lossy line, through drawn faults. Records what they send and get, for apps_check.py.

usage: apps_run.py SKEIN SEED [MODE]     MODE is a list with commas. KEEP=folder keeps the record and the nodes' logs.

Always: servers and phones are killed, stopped, frozen, cut off and lose power. Phones also sleep, pause and move.
  backup snapshot copy   a folder is put back from one, and its app retries what it has sent since
  device    copies become second devices, whose apps go on with the same keys and words
  leave     phones leave and join again        fromnow   also from now         discard   also with discard=true
  retain    phones keep little history         bare      so do the servers     lapse=N   give_up_after_seconds
  wakes     phones sleep, and wake to sync     full      servers' disks fill   steady    servers have no faults
  lone      the first server is put back too   calm      no faults             old=SKEIN start with that release, and upgrade
  hasty     a node is cut off before and after it forgets      mute      only servers write
  patience=SECONDS (before an app gives up) servers=N phones=N rate=N secs=N loss=PERCENT trip=MS gap=SECONDS (between one node's faults) size=BYTES"""
import fcntl, os, pickle, struct, sys, zlib
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *
from far import far
import apps_check

MODE = {k: v for k, _, v in (word.partition("=") for word in "".join(sys.argv[3:4]).split(","))}
number = lambda name, default: float(MODE.get(name, default))
ROLLBACKS = [kind for kind in ("backup", "snapshot", "copy") if kind in MODE]

def entry(m: dict) -> dict:
    data = base64.b64decode(m.get("payload", ""))
    return dict(position=m["position"], id=m["id"], post=m.get("post"), repeat=m.get("repeat", False), late=m.get("late", False),
                author=m["author"], size=len(data), crc=zlib.crc32(data), name=data[:40].split(b" ")[0].decode(), t=now())

class App(Host):
    """A node and its app. An epoch is one log, as far as the app can tell. A life is one folder, until that is put back or deleted."""
    def __init__(self, run: "Run", name: str, where, options: dict, rate: float):
        super().__init__(run.net, where, "--listen", ":7000")
        self.run, self.name, self.options, self.rate, self.server = run, name, dict(options), rate, name[0] == "s"
        self.rng, self.binary = random.Random(f"{sys.argv[2]} {name}"), MODE.get("old") or run.net.binary
        self.life, self.drafts, self.retries, self.count, self.copies = 0, [], collections.deque(), 0, {}
        self.inside, self.awake, self.echo, self.epoch, self.tried, self.left = False, True, None, None, 0, False
        self.disk, self.dir = self.dir, self.dir + "/node"
        os.mkdir(self.disk)
        if run.images:
            sh("truncate", "-s", "256M", self.disk + ".img"), sh("mkfs.ext4", "-q", "-J", "size=4", "-b", "4096", "-m", "0", self.disk + ".img"), self.mount()
        self.begin()

    def mount(self) -> None:
        sh("mount", "-o", "loop,noinit_itable", self.disk + ".img", self.disk)

    def stderr(self) -> str:
        return open(f"{self.net.folder}/{self.name}.err").read()

    def start(self) -> "App":
        with open(f"{self.net.folder}/{self.name}.err", "a") as err:
            print(f"--- start at {now() - self.run.record['began']:.1f}", file=err, flush=True)
            self.proc = self.net.inside(self.ns, lambda: subprocess.Popen(
                [self.binary, "node", "--dir", self.dir, "--http", "127.0.0.1:7001", *self.flags, *["--log-level", "debug"] * self.new()],
                stdout=subprocess.PIPE, stderr=err, start_new_session=True, env={**os.environ, "GOMAXPROCS": "2"}))
        if not self.proc.stdout.readline():
            raise RuntimeError(f"{self.name} did not start: {self.stderr()[-400:]}")
        self.proc.stdout.close()
        self.token, self.starts = open(self.dir + "/token").read().strip(), self.starts + 1
        self.key = self.ok("GET", "/v1/node")["key"]
        self.note("starts", key=self.key, t=now(), new=self.new())
        return self

    def new(self) -> bool:
        return self.binary == self.net.binary

    def note(self, table: str, **more) -> dict:
        self.run.record[table].append(row := dict(app=self.name, **more))
        return row

    def begin(self) -> None:
        self.epoch = self.note("epochs", number=next(self.run.epochs), t=now(), log=[], trims=[], options=self.options, final=None)
        self.position = None

    def enter(self) -> None:
        self.join(self.run.invite, **self.options)
        self.inside = True
        self.note("joins", t=now(), options=self.options)

    def read(self) -> None:
        """Follows the stream from the stored position."""
        while not self.run.over:
            try:
                c = self.dial(20)
                c.request("GET", f"/v1/channels/{self.channel}/stream" + (f"?after={self.position}" if self.position else ""), headers={"Authorization": "Bearer " + self.token})
                r = c.getresponse()
                for data in [r.read()] if r.status != 200 else (line[6:] for line in r if line.startswith(b"data: ") and line.endswith(b"\n")):
                    m = json.loads(data)
                    if "position" in m:
                        self.epoch["log"].append(entry(m))
                        self.position = m["position"]
                    elif m["code"] == "stale_position":
                        self.begin()
                    elif m["code"] == "trimmed":
                        self.position = m["start"]
                        self.epoch["trims"].append(m["start"])
                    elif m["code"] not in ("closed", "not_found", "unauthorized"):
                        self.note("errors", t=now(), reply=m)
                c.close()
            except DOWN:
                pass
            sleep(0.1)

    def draft(self, rng: random.Random) -> dict:
        """Keys are counters, and a tenth of the texts are "ok", so that a node has every chance to take one send for another."""
        self.count += 1
        name, log, answers = f"{self.name}-{self.count}", self.epoch["log"], None
        size = rng.choice([40, 40, 100, 200, 200, int(number("size", 600))]) if rng.random() > 0.005 else 20000
        text = (name + " ").ljust(size, "x")
        if self.count % 10 == 0:
            text = "ok"
        if log and rng.random() < 0.3:
            answers = (rng.choice(log) if rng.random() < 0.15 else rng.choice(log[-10:]))["id"], self.epoch["number"]
        d = self.note("drafts", name=name, key=f"k{self.count}", text=text, answers=answers, t=now())
        self.drafts.append(d)
        return d

    def attempt(self, d: dict) -> int:
        answers = d["answers"] if self.binary == self.net.binary or "cbd3bc4" not in self.binary else None
        row = self.note("sends", draft=d["name"], life=self.life, epoch=self.epoch["number"], seen=len(self.epoch["log"]), answers=answers, new=self.new(), t0=now(), t1=None, status=0, reply={})
        status, reply = self.call("POST", "/messages" + (f"?answers={answers[0]}" if answers else ""), d["text"].encode(), {"Idempotency-Key": d["key"]})
        row.update(t1=now(), status=status, reply=reply, life_after=self.life)
        if status == 0 and "Refused" in reply["error"] or status in (401, 404):
            row["status"] = -1
        if status == 409:
            d["refused"] = d.get("refused", now())
            if reply["code"] == "forgotten_answer" or now() - d["refused"] > 8:
                d["answers"] = None
        return status

    def write(self) -> None:
        rng, due = random.Random(self.rng.random()), now()
        while not self.run.over:
            if not self.retries:
                if self.run.quiet or now() < due or "mute" in MODE and not self.server or not (self.awake or rng.random() < 0.01):
                    sleep(0.03)
                    continue
                due = max(due, now() - 2) + rng.expovariate(self.rate)
                self.retries.append(rng.choice(self.drafts[-30:] if rng.random() < 0.7 else self.drafts) if self.drafts and rng.random() < 0.08 else self.draft(rng))
            d, life = self.retries[0], self.life
            if self.inside and self.attempt(d) in (200, 201, 202, 422) and life == self.life:
                self.retries.popleft()
            else:
                sleep(0.3)

    def watch(self) -> None:
        """Reads the status and the state of a recent message. Gives up as a patient user would."""
        stuck = None
        while not self.run.over:
            sleep(1 if len(self.run.apps) < 40 else 4)
            t0, epoch = now(), self.epoch["number"]
            status, s = self.call("GET", "")
            if status != 200:
                continue
            s["neighbours"] = [n["key"] for n in s["neighbours"]]
            self.note("statuses", t0=t0, t1=now(), epoch=epoch, status={k: v for k, v in s.items() if k not in ("counters", "top_authors", "introducers")})
            stuck = (stuck or now()) if s.get("recovering") or s["missing"] and "lapse" not in MODE else None
            if stuck and now() - stuck > number("patience", 100):
                self.note("giveups", t=now(), status=s), self.call("POST", "/give-up")
                stuck = None
            mine = [r for r in self.run.record["sends"][-100:] if r["app"] == self.name and "id" in r["reply"]]
            if mine and self.state(id := mine[-1]["reply"]["id"]) == "confirmed":
                self.note("confirmed", id=id, t=now())

    def sync(self, why: str, wait: int = 30) -> int:
        if "cbd3bc4" in self.binary:
            return 0
        before, t0 = self.call("GET", "")[1], now()
        status, reply = self.call("POST", f"/sync?wait={wait}", timeout=wait + 10)
        t1, after = now(), self.call("GET", "")[1]
        self.note("syncs", why=why, t0=t0, t1=t1, status=status, reply=reply, end=after.get("end"), new=self.new(), after={k: after.get(k) for k in ("skipped", "floor", "recovering")},
                  neighbours=[[n["key"] for n in s.get("neighbours", [])] for s in (before, after)])
        return status

    def set_aside(self, kind: str, path: str) -> bool:
        """Makes a backup, a snapshot of the disk or a plain copy."""
        if kind == "backup":
            if "cbd3bc4" in self.binary:
                return False
            c = self.dial(60)
            c.request("GET", "/v1/node/backup", headers={"Authorization": "Bearer " + self.token})
            open(path, "wb").write(c.getresponse().read())
        elif kind == "snapshot":
            sh("fsfreeze", "-f", self.disk), sh("cp", "--sparse=always", self.disk + ".img", path), sh("fsfreeze", "-u", self.disk)
        else:
            self.kill(), sh("tar", "-cf", path, "-C", self.dir, "."), self.start()
        return True

    def unpack(self, path: str) -> None:
        shutil.rmtree(self.dir, ignore_errors=True), os.mkdir(self.dir, 0o700), sh("tar", "-xf", path, "-C", self.dir), sh("sync", "-f", self.disk)

    def forget(self, since: int) -> None:
        """The app's own data goes back too, so it sends again all that it had not finished then."""
        self.life += 1
        self.retries.extend(self.drafts[max(0, since):])

    def unfinished(self) -> int:
        return min([len(self.drafts) - 3] + [self.drafts.index(d) for d in list(self.retries) if d["t"] > now() - 120 and d["app"] == self.name][:1])

    def fault(self, kind: str, span: float) -> None:
        if kind in ("kill", "term", "power"):
            if kind == "power":
                self.proc.send_signal(signal.SIGSTOP), os.waitpid(self.proc.pid, os.WUNTRACED)
                root = os.open(self.disk, os.O_RDONLY)
                fcntl.ioctl(root, 0x8004587D, struct.pack("I", 2)), os.close(root)  # EXT4_IOC_SHUTDOWN with no flush
            self.proc.terminate() if kind == "term" else self.proc.kill()
            self.proc.wait()
            if kind == "power":
                self.unmount(), self.mount()
            sleep(span), self.start()
        elif kind == "freeze":
            self.proc.send_signal(signal.SIGSTOP), sleep(span), self.proc.send_signal(signal.SIGCONT)
        elif kind == "cut":
            self.run.cut(self.ip4, True), sleep(span), self.run.cut(self.ip4, False)
        elif kind in ("sleep", "pause"):
            self.ok("POST", "/v1/node/sleep" if kind == "sleep" else "/pause"), sleep(span), self.ok("POST", "/v1/node/wake" if kind == "sleep" else "/resume")
        elif kind == "move":
            self.move(Home(self.net, self.rng.random() < 0.25))
            if self.rng.random() < 0.7:
                self.ok("POST", "/v1/node/network-changed")
        elif kind == "full":
            subprocess.run(f"fallocate -l $(( $(stat -f -c %a .) * 4096 - 400000 )) ballast; cat /dev/zero >> ballast", shell=True, cwd=self.disk, capture_output=True)
            sleep(span * 2), os.remove(self.disk + "/ballast")
        elif kind.startswith("make "):
            since, kind = self.unfinished(), kind[5:]
            if self.set_aside(kind, f"{self.disk}.{kind}"):
                self.copies[kind] = since, self.options
        elif kind in ROLLBACKS:
            self.kill()
            since, self.options = self.copies[kind]
            self.forget(since)
            if kind == "snapshot":
                self.unmount(), sh("cp", "--sparse=always", f"{self.disk}.{kind}", self.disk + ".img"), self.mount()
            else:
                self.unpack(f"{self.disk}.{kind}")
            if not self.server and self.rng.random() < 0.5:
                self.move(Home(self.net))
            sleep(span / 3), self.start()
        elif kind in ("leave", "discard"):
            self.inside = False
            self.ok("DELETE", "?discard=true" * (kind == "discard"))
            self.forget(len(self.drafts) - 10 if kind == "leave" else len(self.drafts) - 60), sleep(span)
            if "fromnow" in MODE:
                self.options = {**self.options, "from_now": self.rng.random() < 0.5}
            self.enter()
        elif kind == "device":
            how, path = self.rng.choice(["backup", "copy"]), self.disk + ".device"
            saved = {s["draft"] for s in self.run.record["sends"][-300:] if s["app"] == self.name and s["life"] == self.life and "id" in s["reply"]}
            self.set_aside(how, path)
            twin = App(self.run, f"d{next(self.run.devices)}", Home(self.net), self.options, self.rate)
            twin.count, twin.channel, twin.inside, twin.binary = self.count, self.channel, True, self.binary
            twin.retries.extend(d for d in self.drafts if d["name"] in saved)
            twin.unpack(path), twin.new_device().start().note("joins", t=now(), options=self.options, copy_of=self.name)
            self.run.add(twin)
        elif kind == "upgrade":
            self.proc.kill() if self.rng.random() < 0.5 else self.proc.terminate()
            self.proc.wait()
            self.binary = self.net.binary
            self.start()

    def unmount(self) -> None:
        if not until(lambda: subprocess.run(["umount", self.disk], capture_output=True).returncode == 0, 10):
            raise RuntimeError("the disk stayed busy")

    def suffer(self, kind: str, span: float = 0) -> None:
        if self.proc.poll() is not None:
            raise RuntimeError(f"{self.name} ended by itself with {self.proc.returncode}: {self.stderr()[-400:]}")
        row = self.note("faults", kind=kind, t0=now(), t1=float("inf"))
        self.fault(kind, span)
        row["t1"] = now()

    def live(self) -> None:
        rng, run = self.rng, self.run
        upgrade_at, due = run.record["began"] + number("secs", 150) * (rng.uniform(0.3, 0.4) if self.server else rng.uniform(0.3, 0.7)), now() + rng.expovariate(1 / number("gap", 25))
        kinds = ["kill", "kill", "term", "freeze", "cut"] + ["power"] * 2 * run.images + (["full"] * 3 * ("full" in MODE) if self.server else ["move"])
        while not run.quiet:
            sleep(0.2)
            if not self.new() and now() > upgrade_at:
                self.suffer("upgrade")
            if "wakes" in MODE and not self.server:
                self.awake = False
                self.suffer(rng.choice(["sleep", "sleep", "term", "kill", "freeze", "pause"]), run.nap(rng))
                self.awake = True
                self.sync("wake"), sleep(rng.choice([0, 0, 0.5, 2]))
            elif rng.random() < 0.02:
                self.sync("idle")
            if now() < due or "calm" in MODE or self.server and "steady" in MODE:
                continue
            span, risky = rng.choice([0.2, 1, 3, 6, 12, number("longest", 20)]), []
            if self.name != "s0" or "lone" in MODE:
                risky = [kind if kind in self.copies and rng.random() < 0.75 else "make " + kind for kind in ROLLBACKS] * 2
            if not self.server and self.new():
                risky += [kind for kind in ("leave", "leave", "discard") if kind in MODE] + ["device"] * ("device" in MODE and len(run.apps) < run.most)
            kind = rng.choice(kinds + risky * 2 + ["sleep", "pause"] * (not self.server and "cbd3bc4" not in self.binary))
            if kind in ROLLBACKS and not self.new():
                continue
            hasty = "hasty" in MODE and kind in apps_check.FORGETS and rng.random() < 0.7
            if hasty:
                row, ip = self.note("faults", kind="cut", t0=now(), t1=float("inf")), self.ip4
                run.cut(ip, True), sleep(rng.choice([0.1, 2]))
            self.suffer(kind, span)
            if kind in ROLLBACKS and self.call("GET", "")[0] == 404:
                self.enter()
            if hasty:
                sleep(rng.choice([0, 2, 10])), run.cut(ip, False), row.update(t1=now())
            if not self.server and rng.random() < 0.5:
                self.sync("after " + kind)
            due = now() + rng.expovariate(1 / number("gap", 25)) * (2 if self.server else 1)
        if not self.new():
            self.suffer("upgrade")

class Run:
    def __init__(self, net: Net):
        self.net, self.apps, self.lives, self.quiet, self.over, self.off = net, [], [], False, False, set()
        self.epochs, self.devices, self.images = itertools.count(), itertools.count(), number("phones", 8) < 30
        self.record = collections.defaultdict(list, began=now(), mode=MODE, seed=sys.argv[2])

    def cut(self, address: str, off: bool) -> None:
        with self.net.lock:
            self.off.add(address) if off else self.off.discard(address)
            drop(*(f"ip {end} {ip}" for ip in self.off for end in ("saddr", "daddr")))

    def nap(self, rng: random.Random) -> float:
        """Most wakes follow a push that all phones get together."""
        period = number("push", 20)
        return period - now() % period + rng.uniform(0, 0.3) if rng.random() < 0.6 else rng.uniform(2, period * 1.5)

    def add(self, app: App) -> None:
        self.apps.append(app)
        for work in (app.read, app.write, app.watch):
            self.net.spawn(work)
        self.lives.append(self.net.spawn(app.live))

    def settled(self) -> bool:
        statuses = [a.call("GET", "")[1] for a in self.apps]
        return not any(a.retries or s.get("outbox", 1) > s.get("stranded", 0) or s.get("recovering") or s["missing"] or not s["synced"] for a, s in zip(self.apps, statuses))

def case(net: Net) -> tuple[bool, str]:
    sh("mount", "-t", "tmpfs", "-o", "size=6G", "disks", net.folder), internet(net)
    line, run, rng = far(), Run(net), random.Random(sys.argv[2])
    net.count = itertools.cycle(range(1, 255)) if number("phones", 8) > 250 else net.count
    line(number("trip", 90) / 1000, number("loss", rng.choice([10, 15, 20])) / 100)
    introducer = Host(net, "v4")
    new, net.binary = net.binary, MODE.get("old") or net.binary
    introducer.introduce()
    net.binary = new
    servers, phones = int(number("servers", 2)), int(number("phones", 8))
    shares = [1 / (i + 1) for i in range(servers + phones)]
    rng.shuffle(shares)
    apps, homes = [], []
    for i, share in enumerate(shares):
        options = {"give_up_after_seconds": int(MODE["lapse"])} if "lapse" in MODE else {}
        if "bare" in MODE or "retain" in MODE and i >= servers and rng.random() < 0.6:
            options |= rng.choice([{"retain_bytes": 64 << 10}, {"retain_bytes": 256 << 10}, {"retain_seconds": 30}]) if i >= servers else {"retain_bytes": int(number("keep", 512)) << 10}
        if i >= servers and (len(homes) < 30 and (not homes or rng.random() < 0.85)):
            homes.append(Home(net, rng.random() < 0.25))
        where = "v4" if i < servers else homes[-1] if len(homes) < 30 else rng.choice(homes)
        apps.append(App(run, f"s{i}" if i < servers else f"p{i}", where, options, number("rate", 20) * share / sum(shares)).start())
    run.invite, run.most = apps[0].create(introducers=[introducer.at4], **apps[0].options).invite(), len(apps) + 3
    for app in apps:
        app.enter()
    until(lambda: all(a.status()["neighbours"] for a in apps), 30, 1)
    run.record["began"] = now()
    for app in apps:
        run.add(app)
    if "old" in MODE:
        sleep(number("secs", 150) * 0.3), introducer.kill(), introducer.introduce()
    sleep(run.record["began"] + number("secs", 150) - now())
    run.quiet = True
    for life in run.lives:
        life.join()
    run.record["calm"] = now()
    if keep := os.environ.get("KEEP"):
        os.makedirs(keep, exist_ok=True), sh("sh", "-c", f"cp {net.folder}/*.err {keep}")
    if net.errors or any(a.proc.poll() is not None for a in run.apps):
        return False, "".join(net.errors + [f"{a.name} ended with {a.proc.poll()}: {a.stderr()[-400:]}" for a in run.apps if a.proc.poll() is not None])
    until(run.settled, 200, 2)
    run.record["settled"] = now()
    for _ in range(2):
        for t in [net.spawn(a.sync, "last") for a in run.apps]:
            t.join()
    sleep(3)
    for app in run.apps:
        app.epoch["final"], app.epoch["status"], app.epoch["unsent"] = [entry(m) for m in app.log()], app.status(), len(app.retries)
    run.over = True
    record = pickle.loads(pickle.dumps(dict(run.record)))
    if keep:
        pickle.dump(record, open(keep + "/record", "wb")), sh("sh", "-c", f"cp {net.folder}/*.err {keep}")
    return apps_check.report(record)

launch(case, limit=int(number("secs", 150)) + 480)
