package dev.tern.store.raft.table;

import dev.tern.core.store.Commit.Operation;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The net effect of many writes to one key. */
final class KeyChange {
  private final Operation operation;
  private final byte[] value;

  KeyChange(Operation operation, byte[] value) {
    this.operation = operation;
    this.value = value;
  }

  Operation operation() {
    return operation;
  }

  byte[] value() {
    return value;
  }

  /** Whether the value beneath a change, or beneath none, still counts. */
  static boolean showsThrough(@Nullable KeyChange change) {
    return change == null || change.operation == Operation.APPEND;
  }

  /** The value that a change, or none, makes of the one beneath it. */
  static byte @Nullable [] over(@Nullable KeyChange change, byte @Nullable [] beneath) {
    if (change == null) {
      return beneath;
    }
    return switch (change.operation) {
      case PUT -> change.value;
      case DELETE -> null;
      case PUT_STAGED -> throw new IllegalArgumentException("tables take no staged values");
      case APPEND -> beneath == null ? change.value : concatenate(beneath, change.value);
    };
  }

  private static byte[] concatenate(byte[] first, byte[] second) {
    byte[] both = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, both, first.length, second.length);
    return both;
  }
}
