package dev.tern.store.raft.identity;

/** The empty file in a replica's folder that names its store, or for the directory its cluster. */
public final class StoreIdFile {
  private static final String PREFIX = "group@";

  private StoreIdFile() {}

  public static String nameFor(long identity) {
    return PREFIX + "%016x".formatted(identity);
  }

  /** Whether a file of this name is the mark of another identity. */
  public static boolean isForeign(String name, long identity) {
    return name.startsWith(PREFIX) && !name.equals(nameFor(identity));
  }
}
