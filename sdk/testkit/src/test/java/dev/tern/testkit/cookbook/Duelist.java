package dev.tern.testkit.cookbook;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.MigratedFrom;
import dev.tern.api.Query;

@Actor(Instances.SINGLE)
public class Duelist {
  private String tier = "bronze-1";

  @MigratedFrom("level")
  static String tier(int level) {
    return (level < 10 ? "bronze-" : "silver-") + level;
  }

  @Query
  public String show() {
    return tier;
  }
}
