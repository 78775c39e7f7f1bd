#!/usr/bin/env python3
"""Bob has only keepers to talk to. He sleeps, catches up on a thin line, pauses, and loses his keepers one by one.
Right (docs/embedding.md, docs/visits.md): at each step `online`, `catching_up`, `behind` and `neighbours` say so in time, and they never contradict each other.
With `tunnel` his network passes no UDP. `keepers=SKEIN` runs another release there. Needs openssl."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from collections.abc import Callable
from bulk import *
from fleet import *

OTHER = dict(word.split("=", 1) for word in sys.argv[2:] if "=" in word)

def case(net: Net) -> tuple[bool, str]:
    cert, key, new = net.folder + "/cert.pem", net.folder + "/key.pem", net.binary
    os.environ.update(SSL_CERT_FILE=cert, NO_PROXY="*")
    sh("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=k", "-keyout", key, "-out", cert, "-addext", "subjectAltName=IP:10.20.0.1,IP:10.20.0.2,IP:10.20.0.3")
    net.binary = OTHER.get("keepers", new)
    fleet = Fleet(net, "--tunnel", ":443", "--tunnel-cert", cert, "--tunnel-key", key)
    net.binary, wrong, times = new, set(), []
    ann, bob = Node(net).start().create(), Node(net).start()
    fleet.attach(ann), kept(ann, ann.send("hello"))
    bob.join(ann).ok("POST", "/sync?by=keepers", timeout=40), sleep(2), bob.ok("POST", "/v1/node/sleep")

    def expect(what: str, seconds: float, right: Callable[[dict], object], lasting: float = 0) -> None:
        def look() -> object:
            s = bob.status()
            if s["online"] != bool(s["neighbours"] or s["synced"]) or s["behind"] and not s["catching_up"]:
                wrong.add(f"{what}, the status contradicts itself: {[s[k] for k in ('online', 'synced', 'catching_up')]} with {len(s['neighbours'])} neighbours")
            return right(s)
        began = now()
        if not until(look, seconds):
            wrong.add(f"{what}, it is online={bob.status()['online']} {bob.brief()} after {seconds} s")
        times.append(f"{what} {now() - began:.1f} s")
        if lasting and until(lambda: not look(), lasting):
            wrong.add(f"{what}, it changes to online={bob.status()['online']} {bob.brief()}")

    offline = lambda s: not (s["online"] or s["neighbours"] or s["catching_up"])
    behind = lambda s: s["online"] and s["catching_up"] and s["behind"] > 0 and all(n["keeper"] for n in s["neighbours"])
    expect("asleep", 2, offline, 1)
    bulk(ann, 5000, 1000, 4)
    if not until(lambda id=ann.send("last"): kept(ann, id), 90):
        raise RuntimeError("the backlog was not kept")
    ann.ok("POST", "/v1/node/sleep")
    sh("tc", "qdisc", "replace", "dev", f"v{bob.n}", "root", "tbf", "rate", "1mbit", "burst", "4k", "latency", "200ms")
    if "tunnel" in sys.argv:
        net.rule("office", f"ip saddr {bob.ip} ip protocol udp", f"ip daddr {bob.ip} ip protocol udp")
    bob.ok("POST", "/v1/node/wake"), expect("catching up", 15, behind, 4)
    bob.ok("POST", "/pause"), expect("paused", 5, offline, 1)
    bob.ok("POST", "/resume"), expect("resumed", 15, behind, 2)
    fleet.keepers[0].kill(), sleep(1), expect("with two keepers", 20, behind)
    net.isolate("cut", bob), expect("cut off", 40, offline, 2)
    net.heal("cut"), expect("healed", 40, behind)
    sh("tc", "qdisc", "del", "dev", f"v{bob.n}", "root")
    expect("caught up", 60, lambda s: s["online"] and s["synced"] and not s["catching_up"] and s["messages"] == 5002, 2)
    bob.ok("POST", "/v1/node/sleep"), fleet.keepers[1].kill(), bob.ok("POST", "/v1/node/wake")
    expect("with one keeper", 20, lambda s: s["online"], 3)
    fleet.keepers[2].kill(), expect("with none", 70, offline, 2)
    return not wrong, "; ".join(sorted(wrong) + times)

launch(case, 400)
