package dev.tern.testkit.wayward;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.spi.Malformed;
import java.util.concurrent.CompletableFuture;

/** An actor that is as awkward as an actor can be. */
@Actor(Instances.SINGLE)
public class Wayward {
  private long sum;
  private byte[] ballast = new byte[0];

  @Update
  public byte[] addOne(int resultBytes) {
    sum++;
    return new byte[resultBytes];
  }

  @Update
  public void grow(int bytes) {
    ballast = new byte[ballast.length + bytes];
  }

  @Update
  public long addFromOutside() {
    sum += Outside.next();
    return sum;
  }

  @Update
  public void addOneAndThrow(boolean malformed) {
    sum++;
    throw malformed ? new Malformed("from within") : new Rejected("no");
  }

  @Query
  public long sum() {
    return sum;
  }

  @Task
  public static CompletableFuture<byte[]> produce(TaskContext context, int resultBytes) {
    return CompletableFuture.completedFuture(new byte[resultBytes]);
  }
}
