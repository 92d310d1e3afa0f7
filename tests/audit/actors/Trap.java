package audit;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A list whose methods go wrong on request. An update changes the list first, to leave a trace. */
@Actor(Instances.SINGLE)
public class Trap {
  private final List<String> entries = new ArrayList<>();

  @Update
  public void act(String id, String how) {
    entries.add(id);
    Bugs.run(how);
  }

  @Query
  public List<String> entries() {
    return entries;
  }

  @Query
  public int look(String id, String how) {
    Bugs.run(how);
    return entries.size();
  }

  /** Goes wrong in its second step. */
  @Task
  public static CompletableFuture<String> work(TaskContext context, String id, String how) {
    return TrapRef.of(context, context.key())
        .entries()
        .thenApply(
            _ -> {
              Bugs.run(how);
              return id;
            });
  }

  /** Sends a bad letter with a fallback, and a sound one behind it. */
  @Update
  public void post(UpdateContext context, String id, String how) {
    entries.add(id);
    String receiver = context.key() + "-receiver";
    context.send(
        TrapRef.to(receiver)
            .act(id + "-bad", how)
            .orElse(TrapRef.self().act(id + "-fallback", "nothing")));
    context.send(TrapRef.to(receiver).act(id + "-behind", "nothing"));
  }

  /** Sets a bad reminder with no fallback. */
  @Update
  public void remind(UpdateContext context, String id, String how) {
    entries.add(id);
    context.remind(id, Duration.ofMillis(100), TrapRef.self().act(id + "-bad", how));
  }
}
