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
  owned     the servers ban, mute, unban and redact            acts=SECONDS (between those)
  mobile=PROGRAM   phones run this build of ./phoneapp, which has no backups, options or discard
  line=PROGRAM     packets pass this build of ./fastline. Without it, over 30 nodes or 60 messages a second overload the line.
  offices   half the routers drop UDP, and phones' routers begin and cease to. Keepers and the introducer serve tunnels.
  splits    the network is split in two now and then, keepers included
  keepers=N a fleet, whose keepers have the servers' faults    kgap=SECONDS (between one keeper's)   blackout   all lose power together
  wipe rollback replace resize    what else befalls keepers, one at a time
  quota     the fleet refuses new messages now and then       expire=BYTES  keepers trim       uplink=MBIT   so that members send backlogs
  unlisted  the channel has no introducer, and phones join it through the keepers
  starve=N  for half the run, all nodes and keepers share one core with N busy loops
  patience=SECONDS (before an app gives up) servers=N phones=N rate=N secs=N loss=PERCENT trip=MS gap=SECONDS (between one node's faults) size=BYTES"""
import contextlib, fcntl, os, pickle, re, struct, sys, zlib
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *
from far import far
from traces import contents, files_with, memory_has
import apps_check

MODE = {k: v for k, _, v in (word.partition("=") for word in "".join(sys.argv[3:4]).split(","))}
number = lambda name, default: float(MODE.get(name, default))
NAME = "The kestrel watchers"
ROLLBACKS = [kind for kind in ("backup", "snapshot", "copy") if kind in MODE]

def entry(m: dict) -> dict:
    data = base64.b64decode(m.get("payload", ""))
    return dict(position=m["position"], id=m["id"], post=m.get("post"), repeat=m.get("repeat", False), late=m.get("late", False),
                void=m.get("void", False), erased=m.get("erased", False), under=m.get("under"),
                author=m["author"], size=len(data), crc=zlib.crc32(data), name=data[:40].split(b" ")[0].decode(), t=now())

class Machine(Host):
    """A process with a line and a disk of its own, and the faults that any such can have."""
    def __init__(self, run: "Run", name: str, where):
        super().__init__(run.net, where, "--listen", ":7000")
        self.run, self.name, self.rng = run, name, random.Random(f"{sys.argv[2]} {name}")
        self.disk, self.dir = self.dir, self.dir + "/node"
        os.mkdir(self.disk)
        if run.images:
            sh("truncate", "-s", "256M", self.disk + ".img"), sh("mkfs.ext4", "-q", "-J", "size=4", "-b", "4096", "-m", "0", self.disk + ".img"), self.mount()

    def mount(self) -> None:
        sh("mount", "-o", "loop,noinit_itable", self.disk + ".img", self.disk)

    def stderr(self) -> str:
        return open(f"{self.net.folder}/{self.name}.err").read()

    def execute(self, *command: str) -> None:
        with open(f"{self.net.folder}/{self.name}.err", "a") as err:
            print(f"--- start at {now() - self.run.record['began']:.1f}", file=err, flush=True)
            self.proc = self.net.inside(self.ns, lambda: subprocess.Popen(command, stdout=subprocess.PIPE, stderr=err, start_new_session=True, env={**os.environ, "GOMAXPROCS": "2"}))
        if not self.proc.stdout.readline():
            raise RuntimeError(f"{self.name} did not start: {self.stderr()[-400:]}")
        self.proc.stdout.close()

    def note(self, table: str, **more) -> dict:
        self.run.record[table].append(row := dict(app=self.name, **more))
        return row

    def texts(self) -> dict[str, str]:
        """The name of each draft whose text is in the folder, and a file that has it."""
        return {name.decode(): path for path, data in contents(self.dir).items() for _, part in Stored(data.rstrip(b"\0")).parts(b" xxxx") for name in re.findall(rb"([spd]\d+-\d+) x{16}", part)}

    def snapshot(self, path: str) -> None:
        sh("fsfreeze", "-f", self.disk), sh("cp", "--sparse=always", self.disk + ".img", path), sh("fsfreeze", "-u", self.disk)

    def roll_back(self, path: str) -> None:
        self.unmount(), sh("cp", "--sparse=always", path, self.disk + ".img"), self.mount()

    def unpack(self, path: str) -> None:
        shutil.rmtree(self.dir, ignore_errors=True), os.mkdir(self.dir, 0o700), sh("tar", "-xf", path, "-C", self.dir), sh("sync", "-f", self.disk)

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
        elif kind == "full":
            subprocess.run(f"fallocate -l $(( $(stat -f -c %a .) * 4096 - 400000 )) ballast; cat /dev/zero >> ballast", shell=True, cwd=self.disk, capture_output=True)
            sleep(span * 2), os.remove(self.disk + "/ballast")

    def unmount(self) -> None:
        if not until(lambda: subprocess.run(["umount", self.disk], capture_output=True).returncode == 0, 10):
            raise RuntimeError("the disk stayed busy")

    def suffer(self, kind: str, span: float = 0) -> None:
        if self.proc.poll() is not None:
            raise RuntimeError(f"{self.name} ended by itself with {self.proc.returncode}: {self.stderr()[-400:]}")
        row = self.note("faults", kind=kind, t0=now(), t1=float("inf"))
        self.fault(kind, span)
        row["t1"] = now()

class App(Machine):
    """A node and its app. An epoch is one log, as far as the app can tell. A life is one folder, until that is put back or deleted."""
    def __init__(self, run: "Run", name: str, where, options: dict, rate: float):
        super().__init__(run, name, where)
        self.options, self.rate, self.server, self.binary = dict(options), rate, name[0] == "s", MODE.get("old") or run.net.binary
        self.life, self.drafts, self.retries, self.count, self.copies = 0, [], collections.deque(), 0, {}
        self.inside, self.awake, self.epoch, self.newest = False, True, None, None
        self.begin()

    def start(self) -> "App":
        self.execute(self.name[0] == "p" and self.name != "p0" and self.new() and MODE.get("mobile") or self.binary, "node", "--dir", self.dir, "--http", "127.0.0.1:7001", *self.flags, *["--log-level", "debug"] * self.new())
        self.token, self.starts = open(self.dir + "/token").read().strip(), self.starts + 1
        self.key = self.ok("GET", "/v1/node")["key"]
        self.note("starts", key=self.key, t=now(), new=self.new())
        return self

    def new(self) -> bool:
        return self.binary == self.net.binary

    def begin(self) -> None:
        self.epoch = self.note("epochs", number=next(self.run.epochs), t=now(), log=[], trims=[], changes=[], verdicts={}, options=self.options, final=None)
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
                    if "change" in m:
                        if not self.judge_again(m):
                            break
                        self.position = m["position"]
                    elif "position" in m:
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

    def judge_again(self, m: dict) -> bool:
        """Asks for the verdicts on the stored messages that a change concerns."""
        keys, posts = set(m["change"].get("keys") or []), set(m["change"].get("posts") or [])
        stored = [x for x in self.epoch["log"] if x["author"] in keys or x["post"] in posts]
        for page in (stored[i:i + 500] for i in range(0, len(stored), 500)):
            status, reply = self.call("POST", "/verdicts", {"messages": [{k: x[k] for k in ("post", "author", "under")} for x in page]})
            if status != 200:
                if status in (400, 413, 500):
                    self.note("errors", t=now(), reply=reply)
                return False
            self.epoch["verdicts"].update((x["id"], (v.get("void", False), v.get("erased", False))) for x, v in zip(page, reply["verdicts"]))
        self.epoch["changes"].append(m["position"])
        return True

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
            row["status"] = 503 if "left the channel" in reply["error"] else -1  # a send that Leave cuts short may have been saved
        if "id" in reply and not reply.get("already_sent"):
            self.newest = reply["id"]
        if status == 409:
            d["refused"] = d.get("refused", now())
            if reply["code"] == "forgotten_answer" or now() - d["refused"] > 8 or d.get("synced"):
                d["answers"] = None
            else:
                d["synced"] = self.sync("refused", 8) == 204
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
            if self.inside and self.attempt(d) in (200, 201, 202, 403, 422) and life == self.life:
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

    def watch_kept(self) -> None:
        """Waits for the newest send to be kept, as an app does before it sleeps."""
        done = None
        while not self.run.over:
            id = self.newest
            if self.run.attached and id != done and self.call("GET", f"/messages/{id}?wait=2&until=kept")[1].get("kept"):
                done = self.note("kept", id=id, t=now())["id"]
            else:
                sleep(0.05)

    def sync(self, why: str, wait: int = 30) -> int:
        if "cbd3bc4" in self.binary:
            return 0
        before, t0 = self.call("GET", "")[1], now()
        strict = self.run.attached and (why == "last" or self.rng.random() < 0.5)
        status, reply = self.call("POST", ("/v1/node/sync" if self.run.attached and self.rng.random() < 0.5 else "/sync") + f"?wait={wait}" + "&by=keepers" * strict, timeout=wait + 10)
        t1, by, after = now(), status and self.local.headers["Skein-Synced-By"], self.call("GET", "")[1]
        self.note("syncs", strict=strict, by=by, why=why, t0=t0, t1=t1, status=status, reply=reply, end=after.get("end"), new=self.new(), after={k: after.get(k) for k in ("skipped", "floor", "recovering")},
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
            self.snapshot(path)
        else:
            self.kill(), sh("tar", "-cf", path, "-C", self.dir, "."), self.start()
        return True

    def forget(self, since: int) -> None:
        """The app's own data goes back too, so it sends again all that it had not finished then."""
        self.life += 1
        self.retries.extend(self.drafts[max(0, since):])

    def unfinished(self) -> int:
        return min([len(self.drafts) - 3] + [self.drafts.index(d) for d in list(self.retries) if d["t"] > now() - 120 and d["app"] == self.name][:1])

    def fault(self, kind: str, span: float) -> None:
        if kind in ("sleep", "pause"):
            self.ok("POST", "/v1/node/sleep" if kind == "sleep" else "/pause"), sleep(span), self.ok("POST", "/v1/node/wake" if kind == "sleep" else "/resume")
        elif kind == "move":
            self.move(self.run.home(self.rng.random() < 0.25))
            if self.rng.random() < 0.7:
                self.ok("POST", "/v1/node/network-changed")
        elif kind == "firewall":
            self.run.block(self.where, not self.where.blocked)
        elif kind.startswith("make "):
            since, kind = self.unfinished(), kind[5:]
            if self.set_aside(kind, f"{self.disk}.{kind}"):
                self.copies[kind] = since, self.options
        elif kind in ROLLBACKS:
            self.kill()
            since, self.options = self.copies[kind]
            self.forget(since)
            if kind == "snapshot":
                self.roll_back(f"{self.disk}.{kind}")
            else:
                self.unpack(f"{self.disk}.{kind}")
            if not self.server and self.rng.random() < 0.5:
                self.move(self.run.home())
            sleep(span / 3), self.start()
        elif kind in ("leave", "discard"):
            self.inside = False
            if "unlisted" in MODE and self.run.invited and self.run.invited.isdisjoint(self.run.keepers):  # nothing runs where the invite leads
                self.run.invited, self.run.invite = set(self.run.keepers), self.invite()
            self.ok("DELETE", "?discard=true" * (kind == "discard"))
            self.forget(len(self.drafts) - 10 if kind == "leave" else len(self.drafts) - 60), sleep(span)
            if "fromnow" in MODE:
                self.options = {**self.options, "from_now": self.rng.random() < 0.5}
            self.enter()
        elif kind == "device":
            how, path = self.rng.choice(["backup", "copy"]), self.disk + ".device"
            saved = {s["draft"] for s in self.run.record["sends"][-300:] if s["app"] == self.name and s["life"] == self.life and "id" in s["reply"]}
            self.set_aside(how, path)
            twin = App(self.run, f"d{next(self.run.devices)}", self.run.home(), self.options, self.rate)
            twin.count, twin.channel, twin.inside, twin.binary = self.count, self.channel, True, self.binary
            twin.retries.extend(d for d in self.drafts if d["name"] in saved)
            twin.unpack(path), twin.new_device().start().note("joins", t=now(), options=self.options, copy_of=self.name)
            self.run.add(twin)
        elif kind == "upgrade":
            self.proc.kill() if self.rng.random() < 0.5 else self.proc.terminate()
            self.proc.wait()
            self.binary = self.net.binary
            self.start()
        else:
            super().fault(kind, span)

    def live(self) -> None:
        rng, run = self.rng, self.run
        upgrade_at, due = run.record["began"] + number("secs", 150) * (rng.uniform(0.3, 0.4) if self.server else rng.uniform(0.3, 0.7)), now() + rng.expovariate(1 / number("gap", 25))
        kinds = ["kill", "kill", "term", "freeze", "cut"] + ["power"] * 2 * run.images + (["full"] * 3 * ("full" in MODE) if self.server else ["move"] + ["firewall"] * 2 * ("offices" in MODE))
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

class Keeper(Machine):
    """A `skein keeper` whose key outlives its disk."""
    def __init__(self, fleet: "Fleet"):
        super().__init__(fleet.run, f"k{len(fleet.run.record['keepers'])}", "v4")
        self.fleet, self.busy = fleet, threading.Lock()
        self.key = sh(self.net.binary, "keeper", "init", self.dir, "--key-file", self.disk + ".key").strip()
        self.address = f"{self.key}@{self.ip4}:7000"
        self.note("keepers", key=self.key)

    def start(self) -> "Keeper":
        self.execute(self.net.binary, "keeper", "run", self.dir, "--list", self.fleet.dir + "/list", "--key-file", self.disk + ".key", *self.flags, *self.run.keeper_flags)
        return self

    def fault(self, kind: str, span: float) -> None:
        if kind == "make snapshot":
            self.snapshot(self.disk + ".snapshot")
        elif kind == "snapshot":
            self.kill(), self.roll_back(self.disk + ".snapshot"), sleep(span / 3), self.start()
        elif kind == "wipe":
            self.kill(), shutil.rmtree(self.dir), sleep(span / 3), self.start()
        elif kind == "replace":
            self.kill(), self.fleet.keepers.remove(self), sleep(span / 3), self.fleet.enlist("replace", self.key)
        elif kind == "add":
            self.fleet.enlist("add")
        elif kind == "drain":
            self.fleet.change("drain", self.key), self.fleet.mend(kind), self.fleet.change("remove", self.key), self.kill(), self.fleet.keepers.remove(self)
        else:
            super().fault(kind, span)

    def live(self) -> None:
        while self.run.pause(self.rng.expovariate(1 / number("kgap", 40))) and "calm" not in MODE:
            with self.busy:
                if self in self.fleet.keepers:
                    self.suffer(self.rng.choice(["kill", "term", "freeze", "cut"] + ["power", "make snapshot"] * 2 * self.run.images + ["full"] * ("full" in MODE)), self.rng.choice([0.2, 1, 3, 6, 12]))

    def leaks(self) -> list[str]:
        """Where a text or the channel's name stands in the clear. Its memory holds what it took out of its links' encryption."""
        secrets = [b"x" * 30, NAME.encode()]
        return files_with(self.dir, *secrets) + ["memory"] * memory_has(self.proc.pid, *secrets)

class Fleet:
    """The keepers and their operator, who loses one disk at a time."""
    def __init__(self, run: "Run"):
        self.run, self.desk, self.dir, self.rng = run, Host(run.net, "v4"), run.net.folder + "/fleet", random.Random(sys.argv[2] + " fleet")
        self.keepers = [Keeper(self) for _ in range(int(MODE["keepers"] or 3))]
        self.command("new", *(k.address for k in self.keepers))
        self.text = self.command("pass", "--account", "kestrel").strip()
        for keeper in self.keepers:
            keeper.start()
        if "expire" in MODE:
            self.change("set", "--retain-bytes", MODE["expire"])

    def command(self, verb: str, *words: str) -> str:
        return self.run.net.inside(self.desk.ns, lambda: sh(self.run.net.binary, "fleet", verb, self.dir, *words))

    def change(self, verb: str, *words: str) -> None:
        """Repeats a command until it has signed a new list, since it is refused while a keeper is silent."""
        old, end = stored(self.dir + "/list").data, now() + 150
        while stored(self.dir + "/list").data == old:
            try:
                self.command(verb, *words)
            except RuntimeError:
                if now() > end:
                    raise
                sleep(1)

    def enlist(self, verb: str, *words: str) -> None:
        keeper = Keeper(self).start()
        self.change(verb, *words, keeper.address)
        self.keepers.append(keeper)
        self.run.lives.append(self.run.net.spawn(keeper.live))

    def whole(self) -> bool:
        statuses = [k["status"] for k in json.loads(self.command("status", "--json"))["keepers"]]
        return all(s and s["ready"] == s["seats"] and not s["unfilled"] for s in statuses)

    def mend(self, why: str) -> None:
        t0 = now()
        self.run.record["refills"].append(dict(why=why, t0=t0, whole=until(self.whole, 150, 1), t1=now()))

    def live(self) -> None:
        kinds = [kind for kind in ("wipe", "rollback", "replace", "resize", "blackout", "quota") if kind in MODE]
        while kinds and self.run.pause(self.rng.uniform(3, 20)):
            kind, keeper, span = self.rng.choice(kinds), self.rng.choice(self.keepers), self.rng.choice([0.2, 3, 12])
            if kind == "quota":
                row, (close, reopen) = keeper.note("faults", kind=kind, t0=now()), self.rng.choice([("set --channel-bytes 40000", "set --channel-bytes 0"), ("revoke kestrel", "revoke kestrel --undo")])
                self.change(*close.split()), sleep(span * 2), self.change(*reopen.split()), row.update(t1=now())
                continue
            if kind == "blackout":
                with contextlib.ExitStack() as held:
                    for k in self.keepers:
                        held.enter_context(k.busy)
                    for t in [self.run.net.spawn(k.suffer, "power" if self.run.images else "kill", span) for k in self.keepers]:
                        t.join()
                continue
            kind = {"rollback": "snapshot" if os.path.exists(keeper.disk + ".snapshot") else "make snapshot", "resize": "drain" if len(self.keepers) > 3 else "add"}.get(kind, kind)
            with keeper.busy:
                keeper.suffer(kind, span)
            self.mend(kind)

    def examine(self) -> None:
        """Ends every member. A newcomer must then get all that was kept from the keepers alone, whichever one is out."""
        run = self.run
        for app in run.apps:
            app.kill()
        for keeper in self.keepers:
            run.record["leaks"] += [f"{keeper.name}: {place}" for place in keeper.leaks()] * ("old" not in MODE)
            self.mend("a cut"), run.cut(keeper.ip4, True)
            new = App(run, "n" + keeper.name[1:], run.home(), {}, 0)
            new.binary = run.net.binary
            t0, (status, reply) = now(), new.start().join(run.invite).call("POST", f"/sync?wait={100 if 'expire' in MODE else 40}&by=keepers", timeout=110)
            new.note("newcomers", t0=t0, status=status, reply=reply, ids={m.get("id") for m in new.log()}, gaps=new.status()["gaps"]), new.kill(), run.cut(keeper.ip4, False)

class Run:
    def __init__(self, net: Net):
        self.net, self.apps, self.lives, self.quiet, self.over, self.off = net, [], [], False, False, set()
        self.epochs, self.devices, self.images = itertools.count(), itertools.count(), number("phones", 8) < 30
        self.attached, self.lowered, self.keeper_flags = False, {}, ["--tunnel", ":443"] * ("offices" in MODE) + ["--uplink", MODE.get("uplink")] * ("uplink" in MODE)
        self.offices, self.walls = itertools.cycle(["offices" in MODE, False]), []
        self.record = collections.defaultdict(list, began=now(), mode=MODE, seed=sys.argv[2])

    def home(self, symmetric: bool = False) -> Home:
        self.block(home := Home(self.net, symmetric), next(self.offices))
        return home

    def block(self, home: Home, blocked: bool) -> None:
        home.blocked = blocked
        run(self.net, home.ns, "nft 'table ip office { chain c { type filter hook forward priority 1; }; }; flush table ip office" + "; add rule ip office c meta l4proto udp drop" * blocked + "'")

    def introduce(self, host: Host, binary: str) -> None:
        flags, host.at4 = [], host.ip4 + ":7400"
        if "offices" in MODE:
            cert = os.environ["SSL_CERT_FILE"] = host.dir + ".cert"
            if not os.path.exists(cert):
                sh("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=test", "-keyout", cert + ".key", "-out", cert, "-addext", "subjectAltName=IP:" + host.ip4)
            os.environ["NO_PROXY"], flags = "*", ["--tunnel", ":443", "--tunnel-cert", cert, "--tunnel-key", cert + ".key"] * (binary == self.net.binary)
        host.proc = self.net.inside(host.ns, lambda: subprocess.Popen([binary, "introducer", "--listen", ":7400", *flags], stdout=subprocess.DEVNULL, stderr=open(f"{self.net.folder}/introducer.err", "a")))

    def cut(self, address: str, off: bool) -> None:
        with self.net.lock:
            self.off.add(address) if off else self.off.discard(address)
            drop(*(f"ip {end} {ip}" for ip in self.off for end in ("saddr", "daddr")), *self.walls)

    def split(self, keepers: list[Keeper]) -> None:
        rng = random.Random(sys.argv[2] + " splits")
        while self.pause(rng.uniform(15, 35)):
            addresses = sorted({x.ip4 for x in self.apps + keepers})
            few = set(rng.sample(addresses, rng.randint(2, len(addresses) // 2)))
            sides, t0 = ["{" + ",".join(side) + "}" for side in (few, set(addresses) - few)], now()
            self.walls = [f"ip saddr {a} ip daddr {b}" for a, b in (sides, sides[::-1])]
            self.cut("", False), sleep(rng.choice([3, 10, 35]))
            self.walls = []
            self.cut("", False), [app.note("faults", kind="split", t0=t0, t1=now()) for app in self.apps]

    def starve(self, keepers: list[Keeper]) -> None:
        def confine(cores: set[int]) -> None:
            for task in (task for x in self.apps + keepers for task in glob.glob(f"/proc/{x.proc.pid}/task/*")):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(os.path.basename(task)), cores)
        self.pause(number("secs", 150) / 5)
        cores, t0 = os.sched_getaffinity(0), now()
        loops = [subprocess.Popen(["taskset", "-c", str(max(cores)), "sh", "-c", "while :; do :; done"], start_new_session=True) for _ in range(int(MODE["starve"]))]
        while now() < t0 + number("secs", 150) / 2:
            confine({max(cores)}), sleep(1)
        [(loop.kill(), loop.wait()) for loop in loops], confine(cores), confine(cores)  # the second call gets threads that began during the first
        self.record["famines"].append(dict(t0=t0, t1=now()))

    def pause(self, seconds: float) -> bool:
        """Waits, and returns whether the faults still go on."""
        return not until(lambda: self.quiet, seconds, 0.2)

    def attach(self, fleet: Fleet, app: App) -> None:
        if not until(lambda: app.new() and app.call("PUT", "/fleet", {"fleet": fleet.text}, timeout=40)[0] == 204, 150, 1):
            raise RuntimeError(f"the fleet was not attached: {app.call('PUT', '/fleet', {'fleet': fleet.text}, timeout=40)}")
        self.attached = True
        self.lives += [self.net.spawn(x.live) for x in (fleet, *fleet.keepers)]

    def nap(self, rng: random.Random) -> float:
        """Most wakes follow a push that all phones get together."""
        period = number("push", 20)
        return period - now() % period + rng.uniform(0, 0.3) if rng.random() < 0.6 else rng.uniform(2, period * 1.5)

    def add(self, app: App) -> None:
        self.apps.append(app)
        for work in (app.read, app.write, app.watch, app.watch_kept):
            self.net.spawn(work)
        self.lives.append(self.net.spawn(app.live))

    def act(self, by: App, kind: str, target: str, method: str, path: str, body: dict) -> bool:
        """A moderator's call, repeated until the node gives an answer that is final."""
        row = by.note("acts", kind=kind, target=target, body=body, epoch=by.epoch["number"], seen=len(by.epoch["log"]), t0=now(), tries=1)
        while (answer := by.call(method, path, body))[0] in (0, 401, 429, 500, 503, 507):
            row["tries"] += 1
            sleep(0.3)
        row.update(t1=now(), status=answer[0], reply=answer[1])
        return answer[0] < 300 or row["tries"] > 1 or body.get("redact", False) and answer[1].get("code") == "partial"

    def moderate(self, owner: dict) -> None:
        """The servers ban, mute and redact. A moderator lifts only its own bans, and in the end all but the first."""
        rng, servers = random.Random(sys.argv[2] + " acts"), [a for a in self.apps if a.server]
        def lift(app: App) -> None:
            self.act(self.lowered.pop(app), "lift", app.name, "PUT", f"/members/{app.key}", {"role": "writer"})
        while self.pause(rng.expovariate(1 / number("acts", 4))):
            by, app = rng.choice(servers), rng.choice([a for a in self.apps if not a.server][::2])
            if rng.random() < 0.5 and (log := by.epoch["log"]):
                m = rng.choice(log[-5:] if rng.random() < 0.6 else log)
                self.act(by, "redact", m["post"], "POST", "/redactions", {"posts": [m["post"]], **(owner if m["author"] in [s.key for s in servers] else {})})
            elif app in self.lowered:
                lift(app)
            elif self.act(by, "lower", app.name, "PUT", f"/members/{app.key}", {"role": rng.choice(["none", "none", "reader"]), "redact": rng.random() < 0.15}):
                self.lowered[app] = by
        for app in list(self.lowered)[1:]:
            lift(app)

    def search(self, machines: list[Machine]) -> None:
        """Looks in the files for what the first server shows as erased. The same search must find all else there."""
        names, final = {s["reply"].get("id"): s["draft"] for s in self.record["sends"]}, self.apps[0].epoch["final"]
        if unseen := {m["name"] for m in final if m["size"] > 2} - set(self.apps[0].texts()):
            raise RuntimeError(f"the search misses {len(unseen)} texts")
        erased = {names.get(m["id"]) for m in final if m["erased"]}
        self.record["remains"] = [f"{x.name}: {name} in {path}" for x in machines for name, path in x.texts().items() if name in erased]

    def members(self) -> list[App]:
        return [a for a in self.apps if a.key not in {x.key for x in self.lowered}]  # a ban covers all devices of its key

    def settled(self) -> bool:
        lowered = {act["target"] for act in self.record["acts"]}
        return not any(a.retries or "outbox" not in s or s["outbox"] > s["stranded"] and a.name not in lowered or s.get("recovering") or s["missing"] or not s["synced"]
                       for a in self.members() for s in [a.call("GET", "")[1]])

def case(net: Net) -> tuple[bool, str]:
    sh("mount", "-t", "tmpfs", "-o", "size=6G", "disks", net.folder), internet(net)
    line, run, rng = far(MODE.get("line", "")), Run(net), random.Random(sys.argv[2])
    net.count = itertools.cycle(range(1, 255)) if number("phones", 8) > 250 else net.count
    line(number("trip", 90) / 1000, number("loss", rng.choice([10, 15, 20])) / 100)
    introducer = Host(net, "v4")
    run.introduce(introducer, MODE.get("old") or net.binary)
    servers, phones = int(number("servers", 2)), int(number("phones", 8))
    shares = [1 / (i + 1) for i in range(servers + phones)]
    rng.shuffle(shares)
    apps, homes = [], []
    for i, share in enumerate(shares):
        options = {"give_up_after_seconds": int(MODE["lapse"])} if "lapse" in MODE else {}
        if "bare" in MODE or "retain" in MODE and i >= servers and rng.random() < 0.6:
            options |= rng.choice([{"retain_bytes": 64 << 10}, {"retain_bytes": 256 << 10}, {"retain_seconds": 30}]) if i >= servers else {"retain_bytes": int(number("keep", 512)) << 10}
        if i >= servers and (len(homes) < 30 and (not homes or rng.random() < 0.85)):
            homes.append(run.home(rng.random() < 0.25))
        where = "v4" if i < servers else homes[-1] if len(homes) < 30 else rng.choice(homes)
        apps.append(App(run, f"s{i}" if i < servers else f"p{i}", where, options, number("rate", 20) * share / sum(shares)).start())
    owner = {"owner_key": rng.randbytes(32).hex()} if "owned" in MODE else {}
    fleet = Fleet(run) if "keepers" in MODE else None
    apps[0].create(name=NAME, introducers=[introducer.at4] * ("unlisted" not in MODE), **apps[0].options, **owner)
    if fleet and "unlisted" in MODE:
        apps[0].ok("PUT", "/fleet", {"fleet": fleet.text}, timeout=40)
    run.keepers = fleet.keepers if fleet else []
    run.invite, run.invited, run.most = apps[0].invite(), set(run.keepers), len(apps) + 3
    for app in apps:
        app.enter()
    until(lambda: all(a.status()["neighbours"] for a in apps), 30, 1)
    if owner:
        for app in apps[1:servers]:
            apps[0].ok("PUT", f"/members/{app.key}", {"role": "moderator", **owner})
            until(lambda: app.status()["role"] == "moderator", 30)
    run.record["began"] = now()
    for app in apps:
        run.add(app)
    if owner:
        run.lives.append(net.spawn(run.moderate, owner))
    if fleet:
        run.lives.append(net.spawn(run.attach, fleet, apps[0]))
    if "splits" in MODE:
        run.lives.append(net.spawn(run.split, fleet.keepers if fleet else []))
    if "starve" in MODE:
        run.lives.append(net.spawn(run.starve, fleet.keepers if fleet else []))
    if "old" in MODE:
        sleep(number("secs", 150) * 0.3), introducer.kill(), run.introduce(introducer, net.binary)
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
        for t in [net.spawn(a.sync, "last") for a in run.members()]:
            t.join()
    sleep(3)
    for app in run.members():
        app.epoch["final"], app.epoch["status"], app.epoch["unsent"] = [entry(m) for m in app.log() if "change" not in m], app.status(), len(app.retries)
        app.epoch["unkept"] = fleet and app.newest and app.state(app.newest) != "unknown" and not app.ok("GET", f"/messages/{app.newest}?wait=15&until=kept").get("kept") and app.newest
    run.over, run.invite = True, apps[0].invite()
    if owner:
        run.search(run.members() + (fleet.keepers if fleet else []))
    if fleet:
        fleet.examine()
    record = pickle.loads(pickle.dumps(dict(run.record)))
    if keep:
        pickle.dump(record, open(keep + "/record", "wb")), sh("sh", "-c", f"cp {net.folder}/*.err {keep}")
    return apps_check.report(record)

if __name__ == "__main__":
    launch(case, limit=int(number("secs", 150)) + 480)
