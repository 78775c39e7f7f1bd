#!/usr/bin/env python3
"""SKEIN [control]. A phone whose data plan is throttled to 32 kbit/s uploads a photo of 300 KB over HTTP/1.1. Its kernel has the TCP send buffers
that Android sets for LTE and Wi-Fi (tcp_wmem 262144 524288 1048576), so it takes the photo at once, and then sends that steadily.
The control has Linux's own buffers.
Right (docs/attachments.md): a try fails only "after a minute in which no byte moved". So the first try succeeds."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from s3 import *


def case(net: Net) -> tuple[bool, str]:
    store = S3(net).start_signer()
    phone = Node(net, *store.flags).start()
    if "control" not in sys.argv:
        net.inside(phone.ns, lambda: sh("sh", "-c", "echo 262144 524288 1048576 > /proc/sys/net/ipv4/tcp_wmem"))
    narrow(phone, "32kbit", "1s")
    began, results = now(), []
    net.spawn(lambda: results.append(upload(phone, os.urandom(300_000), 400)))
    repeated = lambda: len(store.puts) > 1 and (store.puts[0]["end"] != "stored" or store.puts[1]["bytes"] > 1000)
    until(lambda: results or repeated(), 150)
    first = store.puts[0]
    gap = max(b - a for a, b in zip(first["times"], first["times"][1:]))
    if gap > 15:
        raise RuntimeError(f"the line itself stalled for {gap:.0f} s")
    if repeated():
        return False, f"the client began again after {store.puts[1]['times'][0] - began:.0f} s, when {first['bytes']} bytes had come and none more than {gap:.1f} s after the last"
    return bool(results) and results[0][0], f"after {now() - began:.0f} s the upload gave {results and results[0][1]}"


launch(case)
