#!/usr/bin/env python3
"""This is message_before_sync_blocks_no_reader with `forgotten`: Bob's message cites the head of an old summary, whose ID nobody remembers.
Right (docs/promises.md: every member gets every message): within 15 s it is kept, and all have it. With `control` Bob's app does not ask for its unread counts."""
import os, runpy, sys
sys.argv.append("forgotten")
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "message_before_sync_blocks_no_reader.py"), run_name="__main__")
