package dev.tern.store.postgres;

import dev.tern.core.store.Commit;
import java.util.ArrayList;
import java.util.List;

/** What a batch says before its writes. */
record BatchHeader(int shard, long epoch, int token, long sequence) {
  static List<BatchHeader> allOf(Commit commit) {
    List<BatchHeader> heads = new ArrayList<>();
    commit.accept(
        new Commit.Visitor() {
          @Override
          public boolean batch(int shard, long epoch, int token, long sequence) {
            heads.add(new BatchHeader(shard, epoch, token, sequence));
            return false;
          }

          @Override
          public void write(
              Commit.Operation operation, byte[] in, int keyAt, int keyLength, int at, int length) {
            throw new AssertionError("no write was asked for");
          }
        });
    return heads;
  }
}
