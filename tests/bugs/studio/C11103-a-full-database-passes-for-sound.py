"""PostgreSQL's tables cannot grow for 40 s, so nothing is saved. /readyz says 200, and the log blames sound hosts.

With CONTROL=1 the database is paused instead. It needs gcc.
"""
import sys; sys.dont_write_bytecode = True
import glob
import os
import pathlib
import signal
import subprocess
import time
import postgres
from studio import CONTROL, run

DIARY = """
@Actor(Instances.SINGLE)
public class Diary {
  private final List<String> entries = new ArrayList<>();
  @Update public void add(String entry) { entries.add(entry); }
}
"""
LOBBY = DIARY.replace("SINGLE", "MULTI").replace("Diary", "Lobby")


def check(cluster):
    flag, shim = pathlib.Path(cluster.tmp, "full"), cluster.tmp + "/full-disk.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim, pathlib.Path(__file__).with_name("full-disk.c")], check=True)
    primary, _, url = postgres.pair(cluster, {**os.environ, "LD_PRELOAD": shim, "FULL_FLAG": str(flag)})
    cluster.up(cluster.build("game", DIARY, LOBBY), 1, 3, "--postgres", url)
    time.sleep(15)
    for _ in range(20):
        cluster.must("Lobby/l/add", os.urandom(1500).hex())
    # As in any database that has been in use, some pages have room left.
    primary.sql("vacuum (truncate false)")

    if CONTROL:
        primary.signal(signal.SIGSTOP)
    else:
        flag.touch()
    end = time.time() + 40
    while time.time() < end:
        cluster.call("Lobby/l/add?wait=tentative", os.urandom(1500).hex())
        time.sleep(0.2)
    saved = [cluster.call(f"Diary/d{it}/add", os.urandom(20_000).hex())["status"] for it in range(6)]
    assert "confirmed" not in saved, "the database is not full"

    logs = map(pathlib.Path, glob.glob(cluster.dir + "/nodes/*/node.log"))
    return [f"{node} says that it is ready" for node in cluster.ports if cluster.is_ready(node)] + [
        f"{log.parent.name} blames a sound host" for log in logs if "though the store is well" in log.read_text()]


run(check)
