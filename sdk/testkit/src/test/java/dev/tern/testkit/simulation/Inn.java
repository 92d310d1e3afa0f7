package dev.tern.testkit.simulation;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Internal;
import dev.tern.api.Presence;
import dev.tern.api.Query;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.spi.RunStopped;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Notes who comes and goes. Presence is its only effect. */
@Actor(Instances.SINGLE)
@SuppressWarnings("unproved")
class Inn {
  record Guest(String name, Optional<String> title, Set<String> badges) {
    Guest {
      title = title.map(String::strip);
    }
  }

  private final List<String> history = new ArrayList<>();
  private long gold;

  @Query
  @Presence(joined = "arrive", left = "depart")
  void attend(String name) {}

  @Query
  @Presence(joined = "arrive", left = "depart", subject = Presence.UNCHECKED)
  void attendMasked(String name) {}

  @Query
  @Presence(joined = "checkIn", left = "checkOut")
  void lodge(Guest guest) {}

  @Query
  @Presence(joined = "sitDown", left = "standUp", subject = "name")
  void play(long rolls, String name) {}

  @Internal
  @Update
  void arrive(String name) {
    history.add(name + " came");
  }

  @Internal
  @Update
  void depart(String name) {
    history.add(name + " left");
  }

  @Internal
  @Update
  void checkIn(Guest guest) {
    arrive(guest.name());
  }

  @Internal
  @Update
  void checkOut(Guest guest) {
    depart(guest.name());
  }

  @Internal
  @Update
  void sitDown(long rolls, String name) {
    if (rolls > 100) {
      throw new RunStopped(RunStopped.Kind.SPINNING);
    }
    arrive(name);
  }

  @Internal
  @Update
  void standUp(long rolls, String name) {
    depart(name);
  }

  @Update
  void add(long amount) {
    gold += amount;
  }

  @Task
  static CompletableFuture<Void> pay(TaskContext context, String other) {
    return context.together(InnRef.to(context.key()).add(-1), InnRef.to(other).add(1));
  }

  @Query
  long goldAbove(long amount) {
    return gold - amount;
  }

  @Query
  List<String> history() {
    return history;
  }
}
