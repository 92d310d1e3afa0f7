"""PostgreSQL's primary freezes while nine actors save 7 MB each, and its standby is promoted. The nodes never fail over.

With CONTROL=1 they save a few bytes.
"""
import sys; sys.dont_write_bytecode = True
import signal
import time
from concurrent.futures import ThreadPoolExecutor
import postgres
from studio import CONTROL, run, say

WORLD = """
@Actor(Instances.SINGLE)
public class World {
  private byte[] map = new byte[0];
  @Update public void generate(int bytes) { map = new byte[bytes]; new Random(bytes).nextBytes(map); }
}
"""
LARGE = [f"World/large{it}/generate" for it in range(9)]
SMALL = [f"World/small{it}/generate" for it in range(30)]
PATIENCE_S = 120


def failures(cluster, paths, size):
    with ThreadPoolExecutor(len(paths)) as pool:
        return sum(it["status"] != "confirmed" for it in pool.map(lambda path: cluster.call(path, size), paths))


def check(cluster):
    primary, standby, url = postgres.pair(cluster)
    cluster.up(cluster.build("game", WORLD), 1, 3, "--postgres", url)
    for path in LARGE + SMALL:
        cluster.must(path, 5)
    time.sleep(3)

    primary.signal(signal.SIGSTOP)
    failures(cluster, LARGE, 10 if CONTROL else 7_000_000)
    assert standby.sql("select pg_promote()") == "t"

    end = time.time() + PATIENCE_S
    while (failed := failures(cluster, SMALL, 5)) and time.time() < end:
        say(failed, "small updates failed")
        time.sleep(10)
    return [f"{failed} of {len(SMALL)} small updates fail {PATIENCE_S} s after the promotion"] if failed else []


run(check)
