#!/usr/bin/env python3
"""Fifty phones send 300 messages a second for a minute in an owned channel with keepers, at a round trip of 80 ms. Half only wake briefly.
Right: every promise holds within 30 s of the load's end. With `control` there is no added delay."""
import os, sys

job = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../recorded/main_job.py")
mode = "secs=60,rate=306,settle=30,nat,owned" + ("" if "control" in sys.argv else ",trip=80")
os.execv(sys.executable, [sys.executable, "-B", job, sys.argv[1], "3", mode])
