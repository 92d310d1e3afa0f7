#!/usr/bin/env python3
"""A region of three crashes, and one disk comes back without a group's `lineage` and `lineage-copy`. The group never serves again,
though two disks are sound, and the operator is told to restore the region. CONTROL=1 garbles the two files instead, which Tern mends.
"""
import os, shutil, signal, time
from harness import CONTROL, run

ACTORS = {"Tally": """@Actor(Instances.SINGLE) public class Tally {
  private long count;
  @Update public long add() { return ++count; }
  @Query public long count() { return count; }
}"""}


def count(node, seconds):
    end = time.time() + seconds
    while time.time() < end:
        answer = node.call("Tally/a/count")
        if answer["status"] == "confirmed":
            return answer["result"]
        time.sleep(1)


def test(cluster):
    names, node = list(cluster.nodes()), cluster.connect("virginia-1")
    for i in range(20):
        node.settle("Tally/a/add", key=f"k{i}")
    time.sleep(3)
    store = cluster.nodes()["virginia-3"]["dataDir"] + "/store"
    for name in names:
        cluster.signal(name, signal.SIGKILL)
    time.sleep(1)
    for file in (f"{store}/shards-0/lineage", f"{store}/shards-0/lineage-copy"):
        if CONTROL:
            with open(file, "r+b") as it:
                it.write(b"\x5a" * os.path.getsize(file))
        else:
            os.remove(file)
    for name in names:
        cluster.tern("fault", "start", name)
    got = count(node, 90)
    print("count after the restart:", got)
    if got is not None:
        return 0 if got == 20 else 1
    why = os.popen(f"./tern status --dir {cluster.dir}").read()
    print(why)
    cluster.signal("virginia-3", signal.SIGKILL)
    time.sleep(1)
    shutil.rmtree(store)
    cluster.tern("fault", "start", "virginia-3")
    print("count once that whole disk is emptied:", count(node, 45))
    return 1 if "another history" in why else 2


run(test, "--regions", 1, "--nodes", 3, actors=ACTORS)
