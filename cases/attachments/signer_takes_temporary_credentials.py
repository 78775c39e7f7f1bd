#!/usr/bin/env python3
"""SKEIN [control]. The operator starts `skein signer` with the three variables that a role or a single sign-on gives: AWS_ACCESS_KEY_ID,
AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN. Like S3, a mock takes such a key only with its token. The control has a long-lived key.
Right: the upload succeeds, or the signer refuses to start."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from s3 import *


def case(net: Net) -> tuple[bool, str]:
    store = S3(net)
    try:
        store.start_signer(**{} if "control" in sys.argv else {"AWS_ACCESS_KEY_ID": "ASIAEXAMPLE", "AWS_SESSION_TOKEN": SESSION})
    except RuntimeError:
        return "control" not in sys.argv, "the signer refuses to start"
    ok, said = upload(Node(net, *store.flags).start(), os.urandom(1000))
    return ok, f"the signer starts, and an upload gives {said}"


launch(case)
