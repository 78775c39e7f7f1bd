#!/usr/bin/env python3
"""The signer and the bucket are behind nginx with HTTP/2. A firewall on the phone's path forgets the phone's open connections, and drops their packets in silence.
New connections work, and the phone keeps its address. The user taps a photo, and since it does not come, another one every 25 s.
Right (J10; docs/attachments.md: a try "fails after a minute in which no byte moved"): the first photo comes after one such minute at the signer, or its call fails. The case allows 170 s.
With `control` the user taps only the first photo. With `long` the case waits for up to 20 minutes."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from bucket_behind_nginx import *

WAIT = 1200 if "long" in sys.argv else 170


def case(net):
    server, phone = setting(net)
    photo = os.urandom(50_000)
    refs = [upload(phone, photo) for _ in range(WAIT // 25 + 2)]
    ports = [line.split()[2].rpartition(":")[2] for line in net.inside(phone.ns, lambda: sh("ss", "-Htn", "state", "established", "dst", server.ip)).splitlines()]
    if not ports:
        raise RuntimeError("the phone has no connection")
    net.rule("forgotten", *(f"tcp {side} {{{','.join(ports)}}}" for side in ("sport", "dport")))
    net.inside(phone.ns, lambda: socket.create_connection((server.ip, 443), 5)).close()  # A new connection works.
    taps, began = [tap(net, phone, refs.pop())], now()
    while not until(lambda: taps[0], min(25, began + WAIT - now())) and now() < began + WAIT:
        if "control" not in sys.argv:
            taps.append(tap(net, phone, refs.pop()))
    return bool(taps[0]), f"after {now() - began:.0f} s the first photo has {told(taps[0])}; {sum(map(bool, taps))} of {len(taps)} calls have ended"


launch(case, WAIT + 60)
