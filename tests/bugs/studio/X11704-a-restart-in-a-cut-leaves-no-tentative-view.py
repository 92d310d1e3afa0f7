"""A cut heals, and the sequencer's region falls silent just after a copy has got its state. The copy's node then restarts.

With CONTROL=1 there are 8 s between the heal and the silence.
"""
import sys; sys.dont_write_bytecode = True
import collections
import os
import re
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from studio import CONTROL, run, say

LOBBY = """
@Actor(Instances.MULTI)
public class Lobby {
  private int count;
  @Update public String add(int bytes) { count++; return "x".repeat(bytes); }
  @Query public int count() { return count; }
}
"""
COPY = "oregon-1"
MISSED_UPDATES = 1500


def play_with_chosen_keys(cluster, enough):
    while not enough.wait(0.02):
        cluster.call("Lobby/l/add?wait=tentative", 0, key=os.urandom(8).hex(), node=COPY)


def has_state(cluster):
    gaps = re.search(r"^\S*key_gap\S* (\S+)$", cluster.http("GET", "/metrics", node=COPY).get("text", ""), re.M | re.I)
    return gaps and float(gaps[1]) > 0 or cluster.call("Lobby/l/count?view=confirmed", node=COPY).get("version", 0) > MISSED_UPDATES


def tentative_answers(cluster):
    for _ in range(15):
        yield cluster.call("Lobby/l/count?view=tentative", node=COPY)
        yield cluster.call("Lobby/l/add?wait=tentative", 0, node=COPY)
        time.sleep(1)


def check(cluster):
    cluster.up(cluster.build("game", LOBBY), 2, 1)
    for node in ["virginia-1", COPY]:
        cluster.must("Lobby/l/add", 0, node=node)
    cluster.tern("fault", "cut", "oregon")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda _: len(cluster.must("Lobby/l/add", 40_000)), range(MISSED_UPDATES)))

    enough = threading.Event()
    threading.Thread(target=play_with_chosen_keys, args=(cluster, enough), daemon=True).start()
    threading.Thread(target=cluster.tern, args=("fault", "heal")).start()
    end = time.time() + 60
    while not has_state(cluster):
        assert time.time() < end, "the copy never got the state"
    time.sleep(8 if CONTROL else 0)
    os.kill(cluster.pids["virginia-1"], signal.SIGSTOP)
    try:
        time.sleep(2)
        enough.set()
        cluster.tern("fault", "stop", COPY)
        cluster.tern("fault", "start", COPY)
        time.sleep(12)
        answers = list(tentative_answers(cluster))
    finally:
        os.kill(cluster.pids["virginia-1"], signal.SIGCONT)

    say(dict(collections.Counter((it["status"], it.get("reason", "")) for it in answers)))
    if all(re.search("idempotency keys|still applying", it.get("reason", "")) for it in answers):
        return [f"all {len(answers)} tentative reads and updates with no key were refused"]
    assert all(it["status"] in ("tentative", "confirmed") for it in answers), "calls failed for another reason"
    return []


run(check)
