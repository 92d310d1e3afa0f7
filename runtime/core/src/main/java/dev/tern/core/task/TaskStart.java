package dev.tern.core.task;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import org.jspecify.annotations.Nullable;

/**
 * What a task began with. Every run has these, whatever the repeat that starts it has brought.
 *
 * @param arguments null if they are so large that they have a record of their own
 */
record TaskStart(String caller, byte @Nullable [] arguments) {
  static TaskStart of(TaskMark mark) {
    return new TaskStart(mark.caller(), mark.arguments());
  }

  static TaskStart read(Input in) {
    return new TaskStart(in.readString(), in.readBoolean() ? in.readBytes() : null);
  }

  Output write(Output out) {
    out.writeString(caller).writeBoolean(arguments != null);
    return arguments == null ? out : out.writeBytes(arguments);
  }
}
