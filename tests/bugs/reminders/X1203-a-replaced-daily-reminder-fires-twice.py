#!/usr/bin/env python3
"""A daily payout fires, and is then replaced at home. A login from before its time arrives late, and sets it again.
The day must be paid once. CONTROL=1 cancels it instead."""
import sys; sys.dont_write_bytecode = True
from clans import *

SET = [("login", 0)]
AFTER = {"cancelled": [("logout",)], "put-off": [("putOff",)], "other-hour": [("login", 3600)]}
CASES = {name: (SET, [("logout",)] if CONTROL else it) for name, it in AFTER.items()}
run(lambda: any(len(it) != 1 for it in across_a_cut(CASES).values()))
