package mirror;

import dev.tern.api.Actor;
import dev.tern.api.Context;
import dev.tern.api.EventLog;
import dev.tern.api.Events;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** Returns what the C# client's tests give it, under names that C# does not take as they are. */
@Actor(Instances.SINGLE)
public class Mirror {
  public enum Suit {
    CUPS,
    event
  }

  public sealed interface Loot {}

  public record Gem(int gem, Optional<Suit> suit) implements Loot {}

  public record Sack(List<Loot> all) implements Loot {}

  public enum Coin implements Loot {
    PENNY
  }

  public record Task(byte b, char c, double d, float f, short s, boolean z, long l, String text) {}

  public record Values(
      Instant at,
      OffsetDateTime there,
      LocalDate day,
      Duration lasting,
      UUID id,
      BigDecimal price,
      BigInteger huge,
      byte[] bytes,
      long[] longs,
      Optional<String> maybe,
      Map<Integer, Set<Suit>> numbered,
      Map<List<Long>, String> paired) {}

  private EventLog<String> talk = new EventLog<>(200);

  @Query
  public Task task(Task json) {
    return json;
  }

  @Query
  public Values values(Values out) {
    return out;
  }

  @Update
  public Loot getType(Loot listener) {
    return listener;
  }

  @Query
  public List<Double> quotients(double divisor) {
    return List.of(1 / divisor, -1 / divisor, 0 / divisor);
  }

  @Query
  public List<Task> many(int count) {
    List<Task> all = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      all.add(new Task((byte) 1, 'c', i / 7.0, 0.5f, (short) 2, true, i, "item-" + i));
    }
    return all;
  }

  @Update
  public void say(Context context, String line) {
    talk.publish(context, line);
  }

  /** To a follower this looks like a restore, after which more was said. */
  @Update
  public void retell(Context context, int lines) {
    talk = new EventLog<>();
    for (int i = 0; i < lines; i++) {
      talk.publish(context, "retold");
    }
  }

  @Query
  public Events<String> talk(long after) {
    return talk.after(after);
  }
}
