package dev.tern.testkit.junit;

import dev.tern.api.Actor;
import dev.tern.api.Context;
import dev.tern.api.Expires;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Recurrence;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Notes on which day of its life, and at which second of that, each of its long waits ends. */
@Actor(Instances.SINGLE)
@Expires(after = 100, unit = ChronoUnit.DAYS)
public class Season {
  private final List<String> notes = new ArrayList<>();
  private long beganS;
  private int days;

  @Update
  public void begin(UpdateContext context) {
    beganS = context.now().getEpochSecond();
    context.repeat("day", Recurrence.every(Duration.ofDays(1)), SeasonRef.self().dawn());
    context.startTimer("timer", Duration.ofMinutes(5), SeasonRef.self().note("timer"));
    context.send(SeasonRef.self().trial());
  }

  @Update
  public void dawn(UpdateContext context) {
    if (++days == 90) {
      note(context, "end");
      context.cancel("day");
    }
  }

  @Update
  public void note(Context context, String what) {
    long ageS = context.now().getEpochSecond() - beganS;
    notes.add("%s %d+%d".formatted(what, ageS / 86_400, ageS % 86_400 / 10 * 10));
  }

  @Task
  public static CompletableFuture<Void> trial(TaskContext context) {
    SeasonRef self = SeasonRef.of(context, context.key());
    return self.note("trial")
        .thenCompose(_ -> context.sleep(Duration.ofDays(30)))
        .thenCompose(_ -> self.note("warning"))
        .thenCompose(_ -> context.sleep(Duration.ofDays(10)))
        .thenCompose(_ -> self.note("over"));
  }

  @Query
  public List<String> notes() {
    return notes;
  }
}
