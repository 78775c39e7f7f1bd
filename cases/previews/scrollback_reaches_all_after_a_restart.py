#!/usr/bin/env python3
"""This is scrollback_reaches_all_from_a_kept_position with `restart`: the node restarts between `Message` and `Before`.
Right (docs/previews.md: previews "reach all that the keepers still hold"): nothing is left out. With `control` the app calls `Message` again."""
import os, runpy, sys
sys.argv.append("restart")
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "scrollback_reaches_all_from_a_kept_position.py"), run_name="__main__")
