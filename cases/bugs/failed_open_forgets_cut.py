#!/usr/bin/env python3
"""The case slow_start_uses_up_wait with a read of 12 s, which once failed the open after the log had been cut.
Right: C gets the question before the answer."""
import os, runpy, sys
sys.argv.insert(2, "longer")
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "slow_start_uses_up_wait.py"))
