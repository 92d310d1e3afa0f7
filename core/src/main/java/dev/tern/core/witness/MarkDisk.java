package dev.tern.core.witness;

/** Where a node keeps the marks of its region through a restart, apart from the store. */
public interface MarkDisk {
  MarkDisk NONE =
      new MarkDisk() {
        @Override
        public byte[] found() {
          return new byte[0];
        }

        @Override
        public void save(byte[] marks) {}
      };

  /** What an earlier run saved last, or no bytes. */
  byte[] found();

  /** Returns at once, and makes the bytes durable soon. */
  void save(byte[] marks);
}
