"""While each commit of PostgreSQL waits 1.7 s for its standby, no update gets a verdict.

With CONTROL=1 each waits 1.2 s.
"""
import sys; sys.dont_write_bytecode = True
import time
import postgres
from studio import CONTROL, run, until

LOBBY = """
@Actor(Instances.MULTI)
public class Lobby {
  private long points;
  @Update public void add() { points++; }
}
"""


def check(cluster):
    primary, standby, url = postgres.pair(cluster)
    primary.set("synchronous_commit", "remote_apply")
    cluster.up(cluster.build("game", LOBBY), 1, 1, "--postgres", url)
    cluster.must("Lobby/l/add")

    standby.set("recovery_min_apply_delay", 1200 if CONTROL else 1700)
    time.sleep(2)
    receipts = []
    for _ in range(5):
        receipts.append(cluster.call("Lobby/l/add?wait=tentative")["receipt"])
        time.sleep(1)

    def unconfirmed():
        return sum(cluster.http("GET", "/v1/receipts/" + it)["status"] != "confirmed" for it in receipts)

    end = time.time() + 60
    while (waiting := unconfirmed()) and time.time() < end:
        time.sleep(2)
    # Nothing but the delay holds them up.
    standby.set("recovery_min_apply_delay", 0)
    until(lambda: unconfirmed() == 0)
    return [f"{waiting} of 5 updates have no verdict after 60 s"] if waiting else []


run(check)
