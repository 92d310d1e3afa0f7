package dev.tern.store.raft.group;

import java.nio.ByteBuffer;

/**
 * Memory that outlives a process. It may be lost at any time, but unlike a disk it never goes back
 * to what it held earlier.
 */
public interface MachineMemory {
  int PAGE_BYTES = 8 << 10;

  /** For a machine that has none: every page is lost with its process. */
  MachineMemory NONE =
      new MachineMemory() {
        @Override
        public ByteBuffer open(String name) {
          return ByteBuffer.allocate(PAGE_BYTES);
        }

        @Override
        public void delete(String name) {}
      };

  /** A page as the last process left it, or zeros. No other process has it until this one ends. */
  ByteBuffer open(String name);

  /** Lets go of a page, and leaves it as it is. */
  default void release(String name) {}

  void delete(String name);

  /** Pages that no other store has, though its files may come to lie in the same folder. */
  default MachineMemory ofStore(long id) {
    MachineMemory all = this;
    String prefix = Long.toHexString(id) + ".";
    return new MachineMemory() {
      @Override
      public ByteBuffer open(String name) {
        return all.open(prefix + name);
      }

      @Override
      public void release(String name) {
        all.release(prefix + name);
      }

      @Override
      public void delete(String name) {
        all.delete(prefix + name);
      }
    };
  }
}
