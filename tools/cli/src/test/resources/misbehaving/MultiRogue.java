package misbehaving;

import dev.tern.api.*;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Counts its updates, and makes any {@link Mischief} on request. */
@Actor(Instances.MULTI)
public class MultiRogue {
  private long count;
  private List<byte[]> hoard = new ArrayList<>();

  @Update
  public long add() {
    return ++count;
  }

  @Query
  public long count() {
    return count;
  }

  /** Counts first, so that a run which is stopped has something to undo. */
  @Update
  public long act(String how) {
    Mischief.make(how, ++count, hoard);
    return count;
  }

  @Query
  public long look(String how) {
    Mischief.make(how, count, new ArrayList<>());
    return count;
  }

  /** Sends the actor with this key the mischief, and then an honest update. */
  @Update
  public void post(UpdateContext context, String key, String how) {
    context.send(MultiRogueRef.to(key).act(how));
    context.send(MultiRogueRef.to(key).add());
  }

  @Update
  public void remind(UpdateContext context, String how) {
    context.remind("mischief", Duration.ofMillis(200), MultiRogueRef.self().act(how));
  }
}
