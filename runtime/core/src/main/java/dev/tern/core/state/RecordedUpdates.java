package dev.tern.core.state;

import java.util.function.ObjIntConsumer;

/** Updates that lie packed somewhere, and come out the same each time that they are read. */
public interface RecordedUpdates {
  /** Gives each update, with its index. */
  void forEach(ObjIntConsumer<RecordedUpdate> action);
}
