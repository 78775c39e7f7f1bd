#!/usr/bin/env python3
"""SKEIN [control]. A page opens a node in a private window of Firefox, where navigator.storage.getDirectory exists and always rejects. The control has an ordinary window.
Right (docs/browser.md): `open` succeeds, or fails with `unsupported`, since the window lacks OPFS. It must not give `start_failed`, on which an app tries again."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from firefox import *


def case(net: Net) -> tuple[bool, str]:
    Site(net)
    outcome = Tab(Firefox(net), type="window", private="control" not in sys.argv).js("outcome(start(), 60000)")
    return outcome == "ok" or outcome.startswith("unsupported"), f"open gives {outcome}"


launch(case)
