"""A lobby's home fills much of the link to its standby, and is cut off for 30 s. Long after the heal, no verdict leaves it.

With CONTROL=1 the cluster has no standbys.
"""
import sys; sys.dont_write_bytecode = True
import base64
import os
import re
import threading
import time
from studio import CONTROL, run, say, until

LOBBY = """
@Actor(Instances.MULTI)
public class Lobby {
  private long notes;
  @Update public String echo(String note) { notes++; return note; }
}
"""
# With a marked method in the build, a region does not give up a standby that is far behind.
PURSE = """
@Actor(Instances.SINGLE)
public class Purse {
  private long gold;
  @Update @Survives(Survives.Loss.REGION) public void buy() { gold++; }
}
"""
LINK_MBIT_S = 6
NOTE_BYTES = 20_000
NOTES_A_SECOND = 10


def play_at_home(cluster, enough):
    while not enough.wait(1 / NOTES_A_SECOND):
        note = base64.b64encode(os.urandom(NOTE_BYTES * 3 // 4)).decode()
        threading.Thread(target=cluster.call, args=("Lobby/l/echo", note), kwargs={"key": os.urandom(8).hex()}, daemon=True).start()


def seconds_to_a_verdict_abroad(cluster):
    began = time.time()
    receipt = cluster.call("Lobby/l/echo?wait=tentative", "", node="oregon-1")["receipt"]
    until(lambda: cluster.http("GET", "/v1/receipts/" + receipt, node="oregon-1").get("status") == "confirmed", 240)
    return time.time() - began


def check(cluster):
    cluster.up(cluster.build("game", LOBBY, PURSE), 3, 1, "--no-standby" if CONTROL else "--standby")
    for node in ["virginia-1", "oregon-1"]:
        cluster.must("Lobby/l/echo", "", node=node)
    if not CONTROL:
        until(lambda: re.search(r"virginia has its standby in \w+ \(spare", cluster.tern("status", check=False)), 180)
    for far in ["oregon", "frankfurt"]:
        cluster.tern("fault", "degrade", "virginia", far, "--mbit-s", LINK_MBIT_S)
    enough = threading.Event()
    threading.Thread(target=play_at_home, args=(cluster, enough), daemon=True).start()
    time.sleep(30)
    in_calm = seconds_to_a_verdict_abroad(cluster)
    say(f"in calm a verdict takes {in_calm:.1f} s")
    assert in_calm < 3, "the links do not carry the load even in calm"

    cluster.tern("fault", "cut", "virginia")
    time.sleep(30)
    cluster.tern("fault", "heal")
    healed = seconds_to_a_verdict_abroad(cluster)
    enough.set()

    say(f"after the heal one takes {healed:.1f} s")
    return [f"a verdict took {healed:.0f} s after the heal"] if healed > 10 else []


run(check)
