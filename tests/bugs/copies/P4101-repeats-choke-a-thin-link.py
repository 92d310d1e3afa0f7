#!/usr/bin/env python3
"""After a cut, the copies of many actors send their backlogs over a thin link several times.

The standby's copy makes it twice, so three times is too often. With CONTROL=1 one actor has the whole backlog.
"""
import base64
import os
import re
import sys
import time

sys.dont_write_bytecode = True
from cluster import CONTROL, call, confirmed, request, run, say, until

ACTORS = 1 if CONTROL else 40
UPDATES, BYTES = 480, 60_000


def sent_bytes(node):
    metrics = request(node, "GET", "/metrics")["text"]
    return float(re.search(r'^tern_sent_bytes_total{peer_region="virginia"\S* (\S+)', metrics, re.M)[1])


def scenario(c):
    c.up(3, 1, "--app", c.build())
    home, away = c.http("virginia"), c.http("oregon")
    books = ["Book/b%d" % i for i in range(ACTORS)]
    for book in books:
        confirmed(home, book + "/write", "", key="first")
        confirmed(away, book + "/length")
    time.sleep(5)
    for region in ("virginia", "frankfurt"):
        c.tern("fault", "degrade", "oregon", region, "--mbit-s", 8)
    c.tern("fault", "cut", "oregon")
    for i in range(UPDATES):
        path, page = books[i % ACTORS] + "/write", base64.b64encode(os.urandom(BYTES * 3 // 4)).decode()
        until(30, path, lambda: call(away, path, page, key="k%d" % i, wait="tentative")["status"] == "tentative")

    before = sent_bytes(away)
    c.tern("fault", "heal")
    until(300, "the verdicts", lambda: sum(call(away, it + "/length").get("version", 0) for it in books) == UPDATES + ACTORS)

    times = (sent_bytes(away) - before) / (UPDATES * BYTES)
    say("the backlog was sent %.1f times" % times)
    return times > 3 and "the backlog was repeated"


run(scenario)
