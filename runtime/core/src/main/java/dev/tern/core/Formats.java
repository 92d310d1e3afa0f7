package dev.tern.core;

/**
 * The versions of all that crosses a process's edge. {@code docs/operating/upgrades.md} says when
 * each rises.
 */
public final class Formats {
  /** Messages between nodes, and between clients and nodes. */
  public static final Span WIRE = new Span(9, 9);

  /** A node's data folder: its logs and tables, and the records in them. */
  public static final Span DISK = new Span(3, 9);

  /** A backup's files, and the records in them. */
  public static final Span BACKUP = new Span(1, 8);

  /** The versions of one format that a release can work with. */
  public record Span(int oldest, int newest) {
    public boolean includes(int version) {
      return oldest <= version && version <= newest;
    }

    public boolean overlaps(Span other) {
      return oldest <= other.newest && other.oldest <= newest;
    }

    @Override
    public String toString() {
      return oldest == newest ? Integer.toString(newest) : oldest + " to " + newest;
    }
  }

  private Formats() {}
}
