#!/usr/bin/env python3
"""SKEIN [control]. A phone uploads a photo of 3 MB at 2 Mbit/s to a mock of S3, and has no signal for 25 s in the middle. Like S3, the mock answers
400 RequestTimeout to an upload that has been idle for 20 s. Amazon's own clients repeat such a request. In the control the gap lasts 8 s.
Right (docs/attachments.md): a try fails only after a minute with no progress, and a request has four tries. So the upload succeeds."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from s3 import *


def case(net: Net) -> tuple[bool, str]:
    store = S3(net).start_signer()
    phone = Node(net, *store.flags).start()
    narrow(phone, "2mbit")
    def tunnel() -> None:
        until(lambda: store.puts and store.puts[0]["bytes"] > 300_000, 30, 0.01)
        sh("nft", "-f", "-", text=f"table ip signal {{ chain i {{ type filter hook input priority 0; ip saddr {phone.ip} drop; }}; }}")
        sleep(8 if "control" in sys.argv else 25)
        sh("nft", "delete", "table", "ip", "signal")
    net.spawn(tunnel)
    began = now()
    ok, said = upload(phone, os.urandom(3_000_000), 170)
    return ok, f"after {now() - began:.0f} s the upload gave {said}; the store saw {[put['end'] for put in store.puts]}"


launch(case)
