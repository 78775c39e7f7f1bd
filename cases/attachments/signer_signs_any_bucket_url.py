#!/usr/bin/env python3
"""SKEIN [control]. The operator gives `skein signer` a bucket URL that names the scheme's own port, or whose prefix has a "=", "+" or ":".
A mock of S3 checks each URL by Signature Version 4. The control has only plain URLs, and prefixes with a space or an accent.
Right (presign.Config.Bucket is "the bucket's URL as clients reach it, with any prefix"): each upload succeeds."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from s3 import *


def case(net: Net) -> tuple[bool, str]:
    store = S3(net)
    phone, results = Node(net, *store.flags).start(), {}
    for rest in ("/chat", "/chat/files/", "/chat/a b", "/chat/é") if "control" in sys.argv else (":80/chat", "/chat/env=prod", "/chat/a+b", "/chat/app:v2"):
        store.start_signer(f"http://{IP}{rest}")
        results[rest] = upload(phone, os.urandom(1000))
    return all(ok for ok, _ in results.values()), "; ".join(f"HOST{rest} gives {said}" for rest, (_, said) in results.items())


launch(case)
