#!/usr/bin/env python3
"""The case backup_before_join_forgets_keys, with the half of its promise that is kept.
Right: there is one message, and the retry returns its ID or is refused with it."""
import os, runpy, sys
sys.argv.insert(2, "refusal")
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "backup_before_join_forgets_keys.py"))
