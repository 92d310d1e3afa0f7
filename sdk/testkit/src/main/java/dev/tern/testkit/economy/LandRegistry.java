package dev.tern.testkit.economy;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Survives;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A shared list that confirms only what would outlive its sequencer's region. */
@Actor(Instances.MULTI)
@Survives(Survives.Loss.REGION)
public class LandRegistry {
  private final List<Integer> tags = new ArrayList<>();

  @Update
  public void note(int tag) {
    tags.add(tag);
  }

  @Task
  public static CompletableFuture<Void> reward(TaskContext context, int tag, String jar) {
    return CoinJarRef.of(context, jar).note(tag);
  }

  @Query
  public List<Integer> tags() {
    return tags;
  }
}
