#!/usr/bin/env python3
"""The case question_precedes_answer_after_slow_start with a read of 12 s, which once failed the open after the log had been cut.
Right: C gets the question before the answer."""
import os, runpy, sys
sys.argv.insert(2, "longer")
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "question_precedes_answer_after_slow_start.py"))
