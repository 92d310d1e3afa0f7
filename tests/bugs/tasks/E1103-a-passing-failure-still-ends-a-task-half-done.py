"""One passing failure of blocking work, which nothing makes up for, still rejects a task after its debit (as E908).

The task awaits a count, whatever its work came to, and then throws the failure on. With CONTROL=1 the work does not fail.
"""
import sys; sys.dont_write_bytecode = True
from studio import CONTROL, run

PURSE = """
@Actor(Instances.SINGLE)
public class Purse {
  static final Set<String> TRIED = ConcurrentHashMap.newKeySet();
  long gold = 100;
  @Update public long add(long more) { return gold += more; }
  @Query public long gold() { return gold; }
  @Task public static CompletableFuture<Long> pay(TaskContext context, boolean failsOnce) {
    return PurseRef.of(context, "ana").add(-5)
        .thenCompose(_ -> context.blocking(() -> {
          if (failsOnce && TRIED.add("bank")) throw new java.io.IOException("connection reset");
          return true;
        }))
        .thenCompose(_ -> PurseRef.of(context, "bo").add(5))
        .handle((gold, failure) -> PurseRef.of(context, "tally").add(1).thenCompose(_ ->
            failure == null ? CompletableFuture.completedFuture(gold) : CompletableFuture.<Long>failedFuture(failure)))
        .thenCompose(it -> it);
  }
}
"""


def check(cluster):
    cluster.up(cluster.build("game", PURSE))
    status = cluster.settle("Purse/ana/pay", not CONTROL)["status"]
    gold = [cluster.must(f"Purse/{key}/gold") for key in ("ana", "bo")]
    return [] if (status, gold) == ("confirmed", [95, 105]) else [f"the task is {status}, and the purses hold {gold}"]


run(check)
