"""A store's leader logs moves while its followers are cut off, and is killed. Its disk is restored with a much later backup.

The cut must fall inside a move, which takes luck. So a run that loses nothing cannot tell, and exits with 2.
With CONTROL=1 the moves end before the cut.
"""
import sys; sys.dont_write_bytecode = True
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from studio import CONTROL, run, say, tern, until

LEDGER = """
@Actor(Instances.SINGLE)
public class Ledger {
  private final List<String> entries = new ArrayList<>();
  @Update public void append(String entry) { entries.add(entry); }
  @Query public List<String> entries() { return entries; }
}
"""
LEDGERS = [f"Ledger/p{it}" for it in range(60)]
OREGON = ["oregon-1", "oregon-2", "oregon-3"]


def each(work, items):
    with ThreadPoolExecutor(32) as pool:
        return list(pool.map(work, items))


def leads(cluster, node):
    replica = cluster.http("GET", "/v1/status", node=node).get("replicas", {}).get("shards-0", {})
    return replica.get("phase") == "LEADING" and len(replica["members"]) == 3


def move_to_and_fro(cluster, ledger, leader, enough):
    while not enough.is_set():
        for node in ["virginia-1", leader]:
            if not enough.is_set():
                cluster.call(ledger + "/append?move=here", "moved", node=node)


def check(cluster):
    cluster.up(cluster.build("game", LEDGER), 3, 1, "--no-standby", "--fault-shim")
    for _ in range(2):
        cluster.tern("region", "add-node", "oregon")
    cluster.look()
    each(lambda it: cluster.must(it + "/append", "first", node="oregon-1"), LEDGERS)
    time.sleep(15)
    until(lambda: any(leads(cluster, it) for it in OREGON), 90)
    leader = next(it for it in OREGON if leads(cluster, it))
    followers = [it for it in OREGON if it != leader]

    enough = threading.Event()
    movers = [threading.Thread(target=move_to_and_fro, args=(cluster, it, leader, enough), daemon=True) for it in LEDGERS]
    for mover in movers:
        mover.start()
    time.sleep(4)
    if CONTROL:
        enough.set()
        time.sleep(3)
    each(lambda it: cluster.tern("fault", "isolate", it), followers)
    time.sleep(0.5)
    enough.set()
    for mover in movers:
        mover.join()
    cluster.tern("fault", "kill", leader)
    each(lambda it: cluster.tern("fault", "isolate", "--end", it), followers)

    for entry in ["later"] * 9 + ["paid"]:
        each(lambda it: cluster.must(it + "/append", entry, node=followers[0]), LEDGERS)
    last, disks = cluster.tmp + "/last", cluster.tmp + "/disks"
    cluster.tern("backup", "--to", last)
    for node in followers:
        os.kill(cluster.pids[node], signal.SIGKILL)
    time.sleep(5)
    tern("backup", "--stopped", f"{cluster.dir}/nodes/{leader}/node.toml", "--to", disks)
    cluster.tern("lose", "oregon", "--accept-data-loss")
    cluster.tern("restore", "--heir", "virginia", "--from", last, "--from", disks)

    restored = each(lambda it: cluster.must(it + "/entries?view=latest"), LEDGERS)
    behind = [it for it in restored if "paid" not in it]
    say("those that went back end with", [it[-2:] for it in behind])
    assert behind or CONTROL, "nothing was lost, but the disk may hold no unconfirmed move"
    return [f"{len(behind)} of {len(LEDGERS)} actors lost updates that were confirmed before the last backup"] if behind else []


run(check)
