"""Blocking work that fills the heap between short waits is not stopped, and ends nodes."""
import sys; sys.dont_write_bytecode = True
import glob
import pathlib
import time
from studio import run

HOARDER = """
@Actor(Instances.SINGLE)
public class Hoarder {
  @Update public void open() {}
  @Task public static CompletableFuture<Long> fill(TaskContext context) {
    return context.blocking(() -> {
      List<byte[]> pages = new LinkedList<>();
      while (true) {
        try { pages.add(new byte[1 << 20]); Thread.sleep(2); } catch (Throwable ignored) {}
      }
    });
  }
}
"""


def check(cluster):
    cluster.up(cluster.build("game", HOARDER), 1, 3)
    cluster.must("Hoarder/ana/open")
    cluster.call("Hoarder/ana/fill", key="once")
    time.sleep(15)
    logs = glob.glob(cluster.dir + "/nodes/*/node.log")
    return [f"a node has ended; see {log}" for log in logs if "The node ends" in pathlib.Path(log).read_text()]


run(check)
