#!/usr/bin/env python3
"""Each move of an actor leaves dead entries in its shard's queue of unfinished tasks, which drains at 80 a second, dead or not.

So tasks stay half done, and unlisted, for minutes after all is well. CONTROL=1 makes the same calls with no move.
"""
import os, sys, time
from concurrent.futures import ThreadPoolExecutor
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from rig import *

PLAYER = """
@Actor(Instances.SINGLE)
public class Player {
  private long gold;
  @Update public long add(long more) { return gold += more; }
  @Query public long gold() { return gold; }
  @Task public static java.util.concurrent.CompletableFuture<Long> giveOne(TaskContext context, String to) {
    return PlayerRef.of(context, context.key()).add(-1).thenCompose(_ -> PlayerRef.of(context, to).add(1));
  }
}
"""


def shows_bug(rig):
    virginia, oregon, frankfurt = [it["nodes"][0]["http"] for it in rig.up(3, 1, {"Player": PLAYER})]
    for node, key in (virginia, "bank"), (frankfurt, "bo"):
        assert until(lambda: post(node, f"Player/{key}/add", [0])["status"] == "confirmed", 30)
    rig.fault("cut", "frankfurt")
    time.sleep(4)
    with ThreadPoolExecutor(30) as pool:
        list(pool.map(lambda _: post(virginia, "Player/bank/giveOne", ["bo"]), range(500)))
    for node in [oregon, virginia] * 30:
        assert until(lambda: post(node, "Player/bank/add" + ("" if CONTROL else "?move=here"), [0])["status"] == "confirmed", 20)
        time.sleep(0.1)
    given = -post(virginia, "Player/bank/gold")["result"]
    assert given > 400, given
    rig.fault("heal")
    healed, got = time.time(), lambda: post(frankfurt, "Player/bo/gold")["result"]
    in_time = until(lambda: got() == given, 75)
    print(f"{time.time() - healed:.0f} s after the heal: {given} debited, {got()} credited; listed as stuck:",
          json.load(urllib.request.urlopen(f"{virginia}/v1/admin/tasks")))
    if not in_time and until(lambda: got() == given, int(os.environ.get("MORE_S", 0))):
        print(f"all were credited after {time.time() - healed:.0f} s")
    return not in_time


main(shows_bug)
