package dev.tern.testkit.copies;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Rejected;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Chests that each give a large result, and only once. */
@Actor(Instances.MULTI)
public class Trove {
  private Set<Integer> opened = new LinkedHashSet<>();

  @Update
  public byte[] open(int chest) {
    if (opened.contains(chest)) {
      throw new Rejected("already open");
    }
    return search(chest);
  }

  /** Finds nothing in a chest that is open. */
  @Update
  public byte[] search(int chest) {
    return new byte[opened.add(chest) ? 500_000 : 0];
  }

  /** Searches so many chests at once, each under its key, and counts those that failed. */
  @Task
  public static CompletableFuture<Long> searchAll(TaskContext context, String trove, int chests) {
    CompletableFuture<Long> failed = CompletableFuture.completedFuture(0L);
    for (int i = 0; i < chests; i++) {
      CompletableFuture<byte[]> found =
          TroveRef.of(context, trove).withIdempotencyKey("k" + i).search(i);
      failed =
          failed.thenCombine(found.handle((_, failure) -> failure == null ? 0L : 1L), Long::sum);
    }
    return failed;
  }
}
