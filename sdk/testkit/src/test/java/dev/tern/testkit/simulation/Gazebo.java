package dev.tern.testkit.simulation;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Internal;
import dev.tern.api.Presence;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Has two places, and lends the inn a coin for each that is taken. A brief one ends once it is
 * empty.
 */
@Actor(Instances.MULTI)
class Gazebo {
  private final List<String> visitors = new ArrayList<>();

  @Query
  @Presence(joined = "arrive", left = "depart")
  void visit(String player) {}

  @Internal
  @Update
  void arrive(UpdateContext context, String player) {
    if (visitors.size() == 2) {
      throw new Rejected("the gazebo is full");
    }
    visitors.add(player);
    context.send(InnRef.to("inn").add(1));
  }

  @Internal
  @Update
  void depart(UpdateContext context, String player) {
    visitors.remove(player);
    context.send(InnRef.to("inn").add(-1));
    if (visitors.isEmpty() && context.key().equals("brief")) {
      context.delete();
    }
  }

  @Query
  List<String> visitors() {
    return visitors;
  }
}
