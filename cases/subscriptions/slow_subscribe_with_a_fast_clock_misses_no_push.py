#!/usr/bin/env python3
"""This is slow_subscribe_misses_no_push_beside_a_tablet with `ahead`: the phone's clock is two minutes fast. With `control` it is right."""
import os, runpy, sys
"control" in sys.argv or sys.argv.append("ahead")
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "slow_subscribe_misses_no_push_beside_a_tablet.py"), run_name="__main__")
