package dev.tern.core.data;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.schema.Schema;

/**
 * Has a scan give only the actors whose stored calls need what a build drops. Each row then has a
 * list of those names for its state.
 *
 * @param inMarks whether it reads the marks of tasks that are awake, and not actors' headers
 */
public record CallSearch(Schema build, boolean inMarks) {
  static CallSearch read(Input in) {
    return new CallSearch(Schema.read(in), in.readBoolean());
  }

  void write(Output out) {
    build.write(out);
    out.writeBoolean(inMarks);
  }
}
