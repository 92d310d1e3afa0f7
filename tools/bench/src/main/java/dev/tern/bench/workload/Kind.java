package dev.tern.bench.workload;

import java.util.Locale;

/** The kinds of actor in a workload. */
public enum Kind {
  PLAYER,
  MATCH,
  GUILD,
  LOBBY;

  public boolean multiInstance() {
    return this == GUILD || this == LOBBY;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
