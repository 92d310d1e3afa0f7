package dev.tern.core.effects;

import dev.tern.api.spi.Input;
import dev.tern.core.state.Effect.Reminder;
import java.util.List;

/** The reminders of an actor that is not loaded. */
public final class StoredReminders {
  private StoredReminders() {}

  /** Takes them out of what {@link ActorEffects#writeHeader} wrote. */
  public static List<Reminder> in(Input header, boolean hasTrades) {
    var _ = OwedEffects.read(header, hasTrades);
    return following(header);
  }

  /** The same, once the {@link OwedEffects} have been read. */
  public static List<Reminder> following(Input header) {
    header.readVarLong();
    return header.readList(Reminder::read);
  }

  /** The tasks that sleep among them, as they were packed. */
  public static List<byte[]> sleepersAmong(List<Reminder> reminders) {
    return reminders.stream().filter(ActorTasks::isSleeper).map(ActorTasks::packedIn).toList();
  }

  public static boolean holdSleeperOf(int task, List<Reminder> reminders) {
    return reminders.stream()
        .anyMatch(it -> ActorTasks.isSleeper(it) && ActorTasks.methodOf(it) == task);
  }
}
