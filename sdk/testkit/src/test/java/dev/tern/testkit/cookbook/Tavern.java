package dev.tern.testkit.cookbook;

import dev.tern.api.Actor;
import dev.tern.api.Context;
import dev.tern.api.EventLog;
import dev.tern.api.Events;
import dev.tern.api.Instances;
import dev.tern.api.Internal;
import dev.tern.api.Presence;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Update;
import java.util.LinkedHashSet;
import java.util.Set;

@Actor(Instances.SINGLE)
public class Tavern {
  private static final int SEATS = 2;

  private final Set<String> guests = new LinkedHashSet<>();
  private EventLog<String> talk = new EventLog<>(200);

  @Query
  @Presence(joined = "arrive", left = "depart")
  public void attend(String player) {}

  @Internal
  @Update
  public void arrive(Context context, String player) {
    if (guests.size() == SEATS) {
      throw new Rejected("the tavern is full");
    }
    guests.add(player);
    talk.publish(context, player + " came");
  }

  @Internal
  @Update
  public void depart(Context context, String player) {
    guests.remove(player);
    talk.publish(context, player + " left");
  }

  @Update
  public void say(Context context, String line) {
    talk.publish(context, line);
  }

  @Query
  public Events<String> talk(long after) {
    return talk.after(after);
  }
}
