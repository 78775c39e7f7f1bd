#!/usr/bin/env python3
"""SKEIN LAST_RELEASE. The case mirror_fails_in_a_read, with one seat, one spare keeper and some phones on the last release.
Right (docs/mirrors.md, docs/upgrading.md): the same as there."""
import os, runpy, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
runpy.run_path(os.path.join(sys.path[0], "mirror_fails_in_a_read.py"))
