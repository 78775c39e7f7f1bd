#!/usr/bin/env python3
"""main_job.py SKEIN SEED [secs=45,rate=300,phones=50,settle=150,trip=MS,owned,hasty,nat,steady]. Runs from cases/recorded/.
One channel, three keepers, 10-20% loss into each phone, and kills of phones and of one keeper at a time. The odd phones never stay
awake for over 5 s, cold starts included, also while the run settles. With `hasty` they sleep as soon as Sync returns.
Each phone's app is a process that records what it sends and gets. The record is then checked."""
import os, sys, pickle, zlib
sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(HERE, "../promises"))
from fleet import *
from line import SWITCH
M = {k: v for k, _, v in (w.partition("=") for w in "".join(sys.argv[3:4]).split(","))}
num = lambda k, d: float(M.get(k) or d)
N, SECS, RATE = int(num("phones", 50)), num("secs", 45), num("rate", 300)
NAT = "table ip nat { chain i { type filter hook input priority 0; iifname eth0 ct state new drop; }; }"

def app(net, p, t0):
    T, brief = lambda: now() - t0, p.i % 2
    got, sent, syncs, stays, kept_at, bad, errs, done = [], [], [], [], {}, [], collections.Counter(), []
    over, lock, pos = lambda: os.path.exists(net.folder + "/stop"), threading.Lock(), [p.status()["start"]]
    row = lambda m: (m["id"], m["author"], m["post"], zlib.crc32(base64.b64decode(m.get("payload") or "")), [k for k in ("late", "repeat", "void", "erased", "unsupported") if m.get(k)])
    def read():
        with lock:
            while True:
                s, a = p.call("GET", f"/messages?limit=1000&after={pos[0]}")
                if s != 200:
                    s and bad.append(f"E2 read {s} {a}")
                    return False
                if not a["messages"]:
                    return True
                got.extend((*row(m), T()) for m in a["messages"] if "change" not in m)
                pos[0] = a["messages"][-1]["position"]
    def reader():
        while not over():
            read(), sleep(.2)
    def sender():
        r, due = random.Random(f"s{sys.argv[2]}-{p.i}"), 0
        for due in sorted(r.uniform(0, SECS) for _ in range(round(RATE * SECS / N))):
            sleep(max(0, due - T()))
            if T() > SECS:
                break
            key = f"p{p.i}-{len(sent)}"
            text, n, t = key.encode() + b" " + r.randbytes(min(4096, int(r.lognormvariate(4.1, 1)))), len(got), T()
            path = "/messages" + (f"?answers={got[n - 1][0]}" if n and r.random() < .3 else "")
            while not over():
                s, a = p.call("POST", path, text, {"Idempotency-Key": key})
                if "id" in a:
                    sent.append(dict(id=a["id"], post=a["post"], crc=zlib.crc32(text), read=n, t=t, at=T()))
                    if r.random() < .03 and "id" in (b := p.call("POST", path, text, {"Idempotency-Key": key})[1]):
                        errs["retries checked"] += 1
                        (b["id"] != a["id"] or not b["already_sent"]) and bad.append(f"R2 {a} {b}")
                    break
                if s:
                    errs[f"send {s} {a.get('error', '')[:60]}"] += 1
                sleep(.05)
        done.append(1)
    def watcher():
        k = 0
        while not over():
            while k < len(sent) and p.call("GET", f"/messages/{sent[k]['id']}")[1].get("kept"):
                kept_at[sent[k]["id"]], k = T(), k + 1
            s, a = p.call("GET", "")
            if s == 200:
                for f in ("missing", "gaps", "skipped", "outbox_lost", "stranded", "overtaken", "recovering"):
                    a.get(f) and bad.append(f"B7/{f} {str(a[f])[:60]} at {T():.0f}")
                with open(p.dir + ".tmp", "w") as f:
                    json.dump([bool(done), len(sent), len(got), a["outbox"], len(sent) - k], f)
                os.rename(p.dir + ".tmp", p.dir + ".now")
            sleep(.5)
    def sync(keepers, wait, back):
        t = T()
        s, a = p.call("POST", f"/sync?wait={wait}" + "&by=keepers" * keepers)
        took, ok = T() - t, 200 <= s < 300
        last = p.call("GET", "/messages?before=end&limit=1")[1].get("messages") if ok else None
        syncs.append(dict(t=t, took=took, ok=ok, keepers=keepers or a.get("by") == "keepers", last=last and last[0]["id"]))
        ok and back.set()
    threads, r = [net.spawn(f) for f in (reader, sender, watcher)], random.Random(f"l{sys.argv[2]}-{p.i}")
    sleep(max(0, -T()) + r.uniform(0, 5))
    while not over():
        back = threading.Event()
        if brief:
            t = T()
            p.start() if p.proc.poll() is not None else p.ok("POST", "/v1/node/wake")
            net.spawn(sync, r.random() < .5, 5, back)
            (back.wait if "hasty" in M else sleep)(max(0, t + r.uniform(3, 4.7) - T()))
            if r.random() < .4 or p.call("POST", "/v1/node/sleep", timeout=max(.01, t + 4.85 - T()))[0] == 0:
                p.proc.kill()
                stays.append(T() - t), p.proc.wait()
                errs["sleeper kills"] += 1
            else:
                stays.append(T() - t)
            sleep(r.uniform(1, 6))
        else:
            sleep(r.uniform(2, 6))
            if T() < SECS and r.random() < .1:
                errs["other kills"] += 1
                p.kill(), sleep(r.uniform(0, 4)), p.start()
            net.spawn(sync, r.random() < .5, 10, back)
    [t.join() for t in threads]
    if p.proc.poll() is not None:
        p.flags = ("--asleep",)
        p.start()
    p.ok("POST", "/v1/node/sleep"), sleep(1), read()
    if [row(m) for m in p.log() if "change" not in m] != [g[:5] for g in got]:
        bad.append("E2 the log is not what the app read")
    pickle.dump(dict(got=got, sent=sent, syncs=syncs, stays=stays, kept=kept_at, bad=bad + net.errors, errs=errs, status=p.status(), brief=p.brief()), open(p.dir + ".rec", "wb"))

def delay(net, nodes, trip):
    """The switch of line.py, as eight processes that each read some of the nodes."""
    code = SWITCH.replace("for n in sys.argv[1:]", "mine = lambda n: int(n) % 8 == int(sys.argv[1])\nfor n in sys.argv[2:]").replace("socket.htons(3)", "0")
    code = code.replace('n, 3))', 'n, 3 * mine(n)))').replace("*socks.values()", "*(s for n, s in socks.items() if mine(n))").replace(".send(p)", '.sendto(p, (f"v{p[33]}", 0x0800))')
    net.switches = [subprocess.Popen([sys.executable, "-c", code, str(k), *[str(n.n) for n in nodes]], stdin=subprocess.PIPE, text=True) for k in range(8)]
    sleep(2), net.rule("switch", "ip protocol udp"), [print(trip / 2, 0, file=s.stdin, flush=True) for s in net.switches]

def spread(v):
    v = sorted(v)
    return f"n={len(v)} p50={v[len(v) // 2]:.2f} p99={v[len(v) * 99 // 100]:.2f} max={v[-1]:.2f}" if v else "none"

def check(P, R):
    bad, height, y4 = collections.defaultdict(list), lambda id: int(id.split("-")[0]), 0
    sent = {m["id"]: dict(m, by=i) for i, r in enumerate(R) for m in r["sent"]}
    kept_at = {id: t for r in R for id, t in r["kept"].items()}
    for i, r in enumerate(R):
        at = {g[0]: n for n, g in enumerate(r["got"])}
        for b in r["bad"]: bad[b.split()[0]].append((i, b))
        if len(at) != len(r["got"]): bad["B3 twice"].append(i)
        if lack := sent.keys() - at.keys(): bad["B4 lacks"].append((i, len(lack), r["brief"]))
        if r["status"]["outbox"]: bad["V10 unconfirmed"].append((i, r["status"]["outbox"]))
        if len(r["kept"]) < len(r["sent"]): bad["V2 unkept"].append((i, len(r["sent"]) - len(r["kept"])))
        for id, author, post, crc, marks, _ in r["got"]:
            m = sent.get(id)
            if not m or (P[m["by"]].key, m["post"], m["crc"]) != (author, post, crc): bad["E7/R1 not as sent"].append((i, id))
            if marks: bad["O2 marked"].append((i, id, marks))
        for a in R:
            top, n = -1, 0
            for m in a["sent"]:
                top, n = max([top] + [at.get(g[0], 1e9) for g in a["got"][n:m["read"]]]), m["read"]
                if m["id"] in at and at[m["id"]] <= top: bad["O1/O3 order"].append((i, m["id"]))
                top = max(top, at.get(m["id"], 1e9))
        top, n = -1, 0
        for m in r["sent"]:
            top, n = max([top] + [height(g[0]) for g in r["got"][n:m["read"]]]), m["read"]
            if height(m["id"]) <= top: bad["O7 height"].append(m["id"])
            top = height(m["id"])
        for s in r["syncs"]:
            if s["ok"] and s["keepers"] and s["last"] is not None:
                y4, end = y4 + 1, at.get(s["last"] or "", -1)
                if l := [id for id, t in kept_at.items() if t < s["t"] and at.get(id, 1e9) > end]: bad["Y4"].append((i, s, len(l)))
    print(f"sends that returned within the {SECS:.0f} s: {sum(m['at'] <= SECS for m in sent.values()) / SECS:.1f}/s; all {len(sent)}; deliveries {sum(len(r['got']) for r in R)}; keepers' Syncs checked {y4}")
    for name, k in ("awake", 0), ("brief", 1):
        S = [s for r in R[k::2] for s in r["syncs"] if s["t"] < SECS]
        print(name, f"got {sum(g[5] <= SECS for r in R[k::2] for g in r['got']) / len(R[k::2]) / SECS:.0f}/s; wait for awake authors", spread(g[5] - sent[g[0]]["at"] for r in R[k::2] for g in r["got"] if g[0] in sent and sent[g[0]]["by"] % 2 == 0))
        print("  until kept", spread(t - sent[id]["at"] for r in R[k::2] for id, t in r["kept"].items()), f"; Syncs under load {sum(s['ok'] for s in S)}/{len(S)}", spread(s["took"] for s in S if s["ok"]))
    print("stays", spread(s for r in R for s in r["stays"]), dict(sum((r["errs"] for r in R), collections.Counter())))
    return bad

def case(net):
    r, fleet, intro, P = random.Random(sys.argv[2]), Fleet(net), Node(net), [Node(net) for _ in range(N)]
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    for i, p in enumerate(P):
        p.i = i
        "nat" in M and i % 5 and net.inside(p.ns, lambda: sh("nft", "-f", "-", text=NAT))
        p.start()
    P[0].create(introducers=[intro.ip + ":7400"], **({"owner_key": "5a" * 32} if "owned" in M else {})), fleet.attach(P[0])
    for p in P[1:]: p.join(P[0])
    for p in P: p.ok("POST", "/sync?by=keepers", timeout=40)
    for p in P[1::2]: p.ok("POST", "/v1/node/sleep")
    "trip" in M and delay(net, [*fleet.keepers, intro, *P], num("trip", 80) / 1000)
    for p in P:
        net.inside(p.ns, lambda: sh("nft", "-f", "-", text="table ip loss { chain i { type filter hook prerouting priority -300; iifname eth0 counter; iifname eth0 numgen random mod 100 < %d counter drop; }; }" % r.randint(10, 20)))
    t0, pids, kills = now() + 2, [], []
    for p in P:
        if not (pid := os.fork()):
            try:
                p.flags = ("--asleep",) * (p.i % 2)
                until(lambda: os.path.exists(net.folder + "/go"), 20, .02), p.start()
                p.flags = ()
                app(net, p, t0 + 6)
            except BaseException:
                traceback.print_exc()
            os._exit(0)
        pids.append(pid)
    [p.kill() for p in P], open(net.folder + "/go", "w").close()  # so that each node is its app's child
    T = lambda: now() - t0 - 6
    def faults():
        while sleep(max(0, -T()) + r.uniform(5, 10)) or T() < SECS and "steady" not in M:
            k = r.choice(fleet.keepers)
            kills.append(round(T())), k.kill(), sleep(r.uniform(1, 8)), fleet.start(k)
    def gauges():
        cpu = lambda pid: sum(map(int, open(f"/proc/{pid}/stat").read().split()[13:15]))
        last, t = collections.Counter(), now()
        while not sleep(10):
            used = {s.pid: cpu(s.pid) for s in getattr(net, "switches", [])}
            busy, last, t = max([(u - last[k]) / (now() - t) for k, u in used.items()] + [0]), used, now()
            drops = sum(int(w.split(",d")[1].rstrip(")")) for w in sh("ss", "-0am").split() if ",d" in w)
            out = net.inside(intro.ns, lambda: subprocess.run([net.binary, "fleet", "status", fleet.dir, "--json"], capture_output=True)).stdout
            seats = [(s := k["status"]) and {f: s[f] for f in ("ready", "filling", "waiting", "stuck", "behind", "load") if s.get(f)} for k in json.loads(out or "{}").get("keepers", [])]
            print(f"    {T():.0f}s busiest switch {busy:.0f}%, drops {drops}; pressure", *(k + open("/proc/pressure/" + k).read().split()[1][5:] for k in ("cpu", "io")), seats)
    net.spawn(faults), net.spawn(gauges), sleep(12)
    for tick in itertools.count():
        S = [json.load(open(p.dir + ".now")) for p in P]
        total = sum(s[1] for s in S)
        settled = all(s[0] and s[2] >= total and not s[3] and not s[4] for s in S)
        if tick % 10 == 0:
            print(f"{T():.0f}s sent={total} least awake={min(s[2] for s in S[::2])} least brief={min(s[2] for s in S[1::2])} outbox={sum(s[3] for s in S)} unkept={sum(s[4] for s in S)} load={os.getloadavg()[0]:.0f}")
        if settled or T() > SECS + num("settle", 150): break
        sleep(1)
    end = T()
    open(net.folder + "/stop", "w").close(), [os.waitpid(pid, 0) for pid in pids]
    C = [[int(l.split("packets ")[1].split()[0]) for l in net.inside(p.ns, lambda: sh("nft", "list", "table", "ip", "loss")).splitlines() if "packets" in l] for p in P]
    print(f"dropped {sum(c[1] for c in C)} of {sum(c[0] for c in C)} packets to phones; keepers killed at {kills}")
    bad = check(P, [pickle.load(open(p.dir + ".rec", "rb")) for p in P])
    for n in P + fleet.keepers:
        if "panic" in n.stderr(): bad["panic"].append(n.stderr()[-1500:])
    return not bad, f"{sys.argv[2:]} settled={settled} {end - SECS:.0f} s after sending; broken: { {k: (len(v), v[:3]) for k, v in bad.items()} }"

launch(case, 500)
