package dev.tern.testkit.backlog;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;

/** Its jobs are sound, and take 5 ms each. */
@Actor(Instances.SINGLE)
public class Forge {
  private long jobs;

  @Update
  public void work() {
    for (int i = 0; i < 100; i++) {
      Effort.spend();
    }
    jobs++;
  }

  @Update
  public void order(UpdateContext context, int forges, int jobsEach, boolean later) {
    for (int forge = 0; forge < forges; forge++) {
      if (later) {
        context.send(ForgeRef.to("forge-" + forge).plan(jobsEach));
      }
      for (int job = 0; job < jobsEach && !later; job++) {
        context.send(ForgeRef.to("forge-" + forge).work());
      }
    }
  }

  @Update
  public void plan(UpdateContext context, int count) {
    for (int job = 0; job < count; job++) {
      context.remind("job-" + job, Duration.ofSeconds(1), ForgeRef.self().work());
    }
  }

  @Query
  public long jobs() {
    return jobs;
  }
}
