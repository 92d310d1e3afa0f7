package dev.tern.core.witness;

/** Where a node keeps the marks of its region through a restart, apart from the store. */
public interface CommitMarkStorage {
  CommitMarkStorage NONE =
      new CommitMarkStorage() {
        @Override
        public byte[] found() {
          return new byte[0];
        }

        @Override
        public void save(byte[] marks, Runnable saved) {
          saved.run();
        }
      };

  /** What an earlier run saved last, or no bytes. */
  byte[] found();

  /** Calls back on the loop once the bytes are durable. The next save must wait for that. */
  void save(byte[] marks, Runnable saved);
}
