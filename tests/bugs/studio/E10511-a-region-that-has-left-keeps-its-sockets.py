"""After a promoted region has left, its node runs on in its holder. It says that it is ready, and its watches go stale.

A few players call the region as it leaves, and its holder then pauses for 5 s. With CONTROL=1 it does not leave.
"""
import sys; sys.dont_write_bytecode = True
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from studio import CONTROL, Socket, run, until

PURSE = """
@Actor(Instances.SINGLE)
public class Purse {
  private long gold;
  @Update public long add(long amount) { return gold += amount; }
  @Query public long gold() { return gold; }
}
"""
GUILD = PURSE.replace("SINGLE", "MULTI").replace("Purse", "Guild")


def promote_oregon(cluster):
    """Returns its new node."""
    until(lambda: re.search(r"oregon has its standby in \w+ \(spare", cluster.tern("status", check=False)), 180)
    cluster.tern("fault", "kill", "oregon-1")
    time.sleep(5)
    cluster.tern("promote", "oregon", "--accept-unshipped-loss")
    cluster.look()
    return next(it for it in cluster.ports if it.startswith("oregon-at-"))


def play(cluster, node, player, enough):
    turn = 0
    while not enough.wait(0.1):
        turn += 1
        cluster.call(f"Guild/g{player}-{turn % 20}/add?wait=tentative", 1, key=f"{player}-{turn}", node=node)


def leave_and_pause(cluster, holder):
    if not CONTROL:
        cluster.tern("region", "leave", "oregon")
    time.sleep(8)
    cluster.tern("fault", "pause", holder)
    time.sleep(5)
    cluster.tern("fault", "resume", holder)
    time.sleep(5)


def check(cluster):
    cluster.up(cluster.build("game", PURSE, GUILD), 3)
    cluster.must("Purse/ana/add", 1, node="oregon-1")
    node = promote_oregon(cluster)
    cluster.must("Purse/ana/gold", node=node)
    link = Socket(cluster.ports[node])
    link.send(id=1, op="watch", actor="Purse", key="ana", method="gold")
    until(lambda: "mark" in link.last(1))

    enough = threading.Event()
    for player in range(4):
        threading.Thread(target=play, args=(cluster, node, player, enough), daemon=True).start()
    with ThreadPoolExecutor() as pool:
        leave = pool.submit(leave_and_pause, cluster, node.split("-at-")[1])
        while not leave.done():
            link.ping_for(1)
    enough.set()
    leave.result()
    link.ping_for(25)
    gold = cluster.must("Purse/ana/add", 10)
    link.ping_for(10)

    problems = []
    if link.open and "mark" in link.last(1) and link.last(1)["result"] != gold:
        problems.append(f"the watch goes on, and shows {link.last(1)['result']} gold of {gold}")
    if not CONTROL and cluster.is_ready(node):
        problems.append(f"{node} says that it is ready, though its region has left")
    return problems


run(check)
