#!/usr/bin/env python3
"""The case late_answers_delay_no_push with 150 endpoints that hang.
Right: a friend's line to a healthy device is pushed within 10 s."""
import os, runpy, sys
sys.argv.insert(2, "hanging")
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "late_answers_delay_no_push.py"))
