package dev.tern.testkit.world;

import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import java.util.Arrays;
import java.util.Optional;

/** Store requests and results as they appear in a trace. */
final class TraceText {
  private TraceText() {}

  static String commit(Commit commit) {
    StringBuilder text = new StringBuilder();
    commit.accept(
        new Commit.Visitor() {
          @Override
          public boolean batch(int shard, long epoch, int token, long sequence) {
            text.append(" [shard ")
                .append(shard)
                .append(" e")
                .append(epoch)
                .append(" #")
                .append(sequence)
                .append(']');
            return true;
          }

          @Override
          public void write(
              Commit.Operation operation,
              byte[] bytes,
              int keyAt,
              int keyLength,
              int valueAt,
              int valueLength) {
            text.append(' ')
                .append(operation)
                .append(' ')
                .append(key(Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength)));
            text.append('(').append(valueLength).append(')');
          }
        });
    return text.toString();
  }

  static String key(byte[] key) {
    StringBuilder text = new StringBuilder();
    for (byte b : key) {
      text.append(b > ' ' && b < 0x7F ? String.valueOf((char) b) : String.format("\\%02x", b));
    }
    return text.toString();
  }

  static String result(Result<?> result) {
    return switch (result) {
      case Result.Failed<?> failed -> "failed: " + failed.reason();
      case Result.Ok<?>(int[] stale) ->
          stale.length == 0 ? "ok" : "stale " + Arrays.toString(stale);
      case Result.Ok<?>(Optional<?> value) ->
          value.orElse(null) instanceof byte[] bytes ? bytes.length + " bytes" : "nothing";
      case Result.Ok<?>(Store.Page page) ->
          page.entries().stream().map(entry -> key(entry.key())).toList().toString();
      case Result.Ok<?> ok -> String.valueOf(ok.value());
    };
  }
}
