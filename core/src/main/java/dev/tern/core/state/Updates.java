package dev.tern.core.state;

import java.util.function.ObjIntConsumer;

/** Updates that lie packed somewhere, and come out the same each time that they are read. */
public interface Updates {
  /** Gives each update, with its index. */
  void forEach(ObjIntConsumer<Update> action);
}
