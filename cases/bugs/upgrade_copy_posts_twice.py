#!/usr/bin/env python3
"""SKEIN FIRST_RELEASE. The case upgrade_copy_forgets_first_keys, with the half of its promise that is kept.
Right: there is one message, and the retry returns its ID or is refused with it."""
import os, runpy, sys
sys.argv.insert(3, "refusal")
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "upgrade_copy_forgets_first_keys.py"))
