package dev.tern.core.effects;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Internal;
import dev.tern.api.Presence;
import dev.tern.api.Query;
import dev.tern.api.Update;

/** Has two ways in and one way out. */
@Actor(Instances.SINGLE)
class Stadium {
  private long crowd;

  @Query
  @Presence(joined = "sit", left = "depart")
  long play(String name) {
    return crowd;
  }

  @Query
  @Presence(joined = "stand", left = "depart")
  void spectate(String name) {}

  @Internal
  @Update
  void sit(String name) {
    crowd++;
  }

  @Internal
  @Update
  void stand(String name) {
    crowd++;
  }

  @Internal
  @Update
  void depart(String name) {
    crowd--;
  }
}
