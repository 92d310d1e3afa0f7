package dev.tern.testkit.quarantine;

import dev.tern.api.Actor;
import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.Letter;
import dev.tern.api.Query;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Counts the moves that are not foul. */
@Actor(Instances.SINGLE)
public class Table {
  private long moves;

  @Update
  public void move(boolean foul) {
    moves++;
    Fouls.stopIf(foul);
  }

  @Update
  public void relay(UpdateContext context, String key, boolean foul) {
    context.send(TableRef.to(key).move(foul));
  }

  @Update
  public void relayVia(UpdateContext context, String hub, String key, boolean foul) {
    context.send(TableRef.to(hub).relay(key, foul));
  }

  @Update
  public void relayOrKeep(UpdateContext context, String key, boolean foul) {
    context.send(TableRef.to(key).move(false).orElse(TableRef.self().move(foul)));
  }

  @Update
  public void moveLater(UpdateContext context, long delayMs, boolean foul) {
    context.remind("move", Duration.ofMillis(delayMs), TableRef.self().move(foul));
  }

  @Update
  public void relayLater(UpdateContext context, String key, long delayMs, boolean foul) {
    Letter move = TableRef.to(key).move(foul).orElse(TableRef.self().move(false));
    context.remind("relay", Duration.ofMillis(delayMs), move);
  }

  @Update
  public void chat(UpdateContext context, String key, int bytes) {
    context.send(TableRef.to(key).hear(new byte[bytes]));
  }

  @Update
  public void hear(Context context, byte[] words) {
    if (context.key().equals("deaf")) {
      throw new IllegalStateException("a bug");
    }
    moves++;
  }

  @Task
  public static CompletableFuture<Void> play(TaskContext context, boolean foul) {
    Fouls.stopIf(foul);
    return TableRef.of(context, context.key()).move(false);
  }

  @Query
  public long moves(boolean foul) {
    Fouls.stopIf(foul);
    return moves;
  }
}
