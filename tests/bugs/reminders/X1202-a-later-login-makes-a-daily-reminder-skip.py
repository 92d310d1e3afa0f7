#!/usr/bin/env python3
"""A login in a cut-off region sets a daily payout before its time. Another, at home, sets the same after that time.
The day must be paid once. CONTROL=1 leaves out the login at home."""
import sys; sys.dont_write_bytecode = True
from clans import *

LATER = [] if CONTROL else [("login", 0)]
CASES = {"alone": ([], []), "first-set": ([], LATER), "set-after-a-cancel": ([("login", 0), ("logout",)], LATER)}
run(lambda: any(len(it) != 1 for it in across_a_cut(CASES).values()))
