package dev.tern.core.effects;

/** How the letters fare that an actor had yet to deliver at some instant. */
public interface DeliveryProgress {
  DeliveryProgress NONE =
      new DeliveryProgress() {
        @Override
        public boolean pending() {
          return false;
        }

        @Override
        public boolean stuck() {
          return false;
        }
      };

  /** Whether any of them still takes up room, and its receiver does not keep failing. */
  boolean pending();

  /**
   * Whether it is no use to wait for them: failing receivers have half the room, or the actor has
   * moved.
   */
  boolean stuck();
}
