package dev.tern.core;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.random.RandomGenerator;

/**
 * Random numbers of which none gives away another, for players see some of them. They are SHA-256
 * of a seed and a count, so the same seed gives the same numbers. It is for one thread.
 */
public final class SecretRandom implements RandomGenerator {
  private final MessageDigest sha256;
  private final ByteBuffer seedAndCount;
  private ByteBuffer block = ByteBuffer.allocate(0);
  private long count;

  public SecretRandom(byte[] seed) {
    this.seedAndCount = ByteBuffer.allocate(Long.BYTES + seed.length).put(Long.BYTES, seed);
    try {
      this.sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  @Override
  @SuppressWarnings("ByteBufferBackingArray") // It was allocated here, whole.
  public long nextLong() {
    if (!block.hasRemaining()) {
      block = ByteBuffer.wrap(sha256.digest(seedAndCount.putLong(0, count++).array()));
    }
    return block.getLong();
  }
}
