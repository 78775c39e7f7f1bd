#!/usr/bin/env python3
"""Right (V9): `skein node --metered` starts. With `control` the flag is left out."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    node = Node(net, *["--metered"] * ("control" not in sys.argv))
    try:
        return bool(node.start()), "it runs"
    except RuntimeError:
        return False, " ".join(node.stderr().split())[:900]

launch(case)
