package dev.tern.core;

/** Sizes that every node and client agrees on. */
public final class Limits {
  /** The number of shards, the same in every region for the life of a cluster. */
  public static final int SHARDS = 1024;

  public static final int KEY_BYTES = 1024;
  public static final int ARGUMENT_BYTES = 1 << 20;
  public static final int RESULT_BYTES = 8 << 20;
  public static final int STATE_BYTES = 8 << 20;

  /** What one update may send and schedule. */
  public static final int EFFECT_BYTES = 512 << 10;

  public static final int MESSAGE_BYTES = 64 << 20;

  private Limits() {}
}
