#!/usr/bin/env python3
"""The case server_vouches_during_introducer_outage with an introducer that restarts.
Right: the server ends no Sync within 40 s of the return, and every Sync that begins 40 s after the first."""
import os, runpy, sys
sys.argv.insert(2, "restart")
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "server_vouches_during_introducer_outage.py"))
