#!/usr/bin/env python3
"""Dan and the keepers keep 30 days, so nothing is ever trimmed. Bob joins from now. Cay, who slept through the 20 lines before that, sends a photo and a line, of which only the line gets out.
Bob's app gives the photo up; Dan's never does. Cay returns while Dan sleeps, the photo is kept, and Bob answers. Right (M8, B4, B5): Dan gives nothing up by himself, and his later visits bring him
the photo before the line. With `control` Cay syncs before she sends."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    fleet, dan, cay, bob = Fleet(net), Node(net).start().create(retain_seconds=30 * 86400), Node(net).start(), Node(net).start()
    cay.join(dan), linked([dan, cay]), fleet.command("set", "--retain-age", "720h")
    fleet.attach(dan), kept(dan, dan.send("welcome")), cay.ok("POST", "/sync?by=keepers"), sleep(2), cay.ok("POST", "/v1/node/sleep")
    assert kept(dan, [dan.send(f"line {i}") for i in range(20)][-1])
    sleep(3), bob.join(dan, from_now=True), bob.ok("POST", "/sync?by=keepers"), kept(dan, dan.send("hello Bob")), sleep(2)
    if "control" in sys.argv:
        cay.ok("POST", "/v1/node/wake"), cay.ok("POST", "/sync?by=keepers"), cay.ok("POST", "/v1/node/sleep")
    net.rule("long", f"ip saddr {cay.ip} udp length > 700")
    photo, _, line = cay.send(payload("photo", 30000)), sleep(0.5), cay.send("look at this")
    sleep(1), cay.kill(), cay.start()
    assert until(lambda: dan.status()["parked"] and bob.status()["parked"], 15), "the line did not get out"
    cay.ok("POST", "/v1/node/sleep"), net.heal("long")
    assert until(lambda: bob.status()["missing"] or bob.status()["skipped"], 75), "nothing is missing"
    bob.ok("POST", "/give-up")
    gaps = until(lambda: dan.status()["gaps"], 70)
    early = dan.has(line)
    dan.ok("POST", "/v1/node/sleep"), bob.ok("POST", "/v1/node/sleep"), cay.ok("POST", "/v1/node/wake")
    assert kept(cay, photo), "the photo was not kept"
    cay.ok("POST", "/sync?by=keepers"), sleep(2), cay.ok("POST", "/v1/node/sleep")
    bob.ok("POST", "/v1/node/wake"), bob.ok("POST", "/sync?by=keepers"), until(lambda: bob.has(photo), 5), kept(bob, bob.send("nice")), bob.ok("POST", "/v1/node/sleep")
    for _ in range(8):
        dan.ok("POST", "/v1/node/wake"), dan.ok("POST", "/sync?by=keepers&wait=10"), sleep(1), dan.ok("POST", "/v1/node/sleep"), sleep(0.5)
    got = dan.has(photo)
    if "stay" in sys.argv:
        dan.ok("POST", "/v1/node/wake"), cay.ok("POST", "/v1/node/wake"), print("after a minute awake:", until(lambda: dan.has(photo), 60))
    return got and not gaps, f"Dan gave up {len(gaps or [])} by himself, and read the line without the photo: {early}; after 8 Syncs by keepers he has the kept photo: {got}; {dan.brief()}"

launch(case, 260 if "stay" in sys.argv else 178)
