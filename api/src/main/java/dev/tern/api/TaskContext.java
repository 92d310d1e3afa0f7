package dev.tern.api;

/**
 * The way from a task, a static method that awaits actors, to those actors. Ids of the calls made
 * through it derive from the task's own, so a task that is retried applies each of them once. It
 * may be used only on the thread that starts the task and completes its calls.
 */
public interface TaskContext extends Tern {
  /** The key of the actor that the task was called on. */
  String key();
}
