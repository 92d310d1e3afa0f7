package dev.tern.core.state;

import dev.tern.api.Letter;
import dev.tern.api.Recurrence;
import dev.tern.api.UpdateContext;
import dev.tern.api.spi.EventFloor;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.RestoreEra;
import dev.tern.api.spi.Utf8;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Limits;
import dev.tern.core.SecretRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What one run of a method sees of the world, and what it has asked for. It only takes notes. What
 * it objects to depends on the update alone, so that every copy objects alike.
 */
final class TurnContext implements UpdateContext, EventFloor, RestoreEra {
  private static final Duration LONGEST_TIMER = Duration.ofMinutes(10);
  private static final Duration LONGEST_REMINDER = Duration.ofDays(100 * 365);
  private static final int MAX_FALLBACKS = 8;
  private static final RecordedUpdate NO_TURN = RecordedUpdate.ofQuery(0, StoredState.NO_BYTES, 0);

  private final ActorId id;
  private final long secret;
  private RecordedUpdate turn = NO_TURN;
  private boolean updating;
  private long wallMs;
  private @Nullable RandomGenerator random;
  private @Nullable List<Effect> effects;
  private int effectBytes;
  private int mintedKeys;

  /** Of the keys that it mints, or 0 for none. */
  int birthRegion;

  IntSupplier restoreEra = () -> 0;

  private boolean deletes;
  private boolean clears;

  /** Whether the turn, if it failed, may have changed the object first. */
  boolean tainted;

  /** A query has no id to tell it from the next, and is never run again. */
  @Nullable RandomGenerator chanceOfQueries;

  /** Null except at an owner. */
  private @Nullable NumberFloors floors;

  /** These two stand still between checkpoints, so that a redo agrees. */
  private long versionFloor;

  private long eventFloor;

  TurnContext(ActorId id, long secret) {
    this.id = id;
    this.secret = secret;
    this.birthRegion = id.birthRegion();
  }

  void begin(RecordedUpdate turn, boolean updating) {
    this.updating = updating;
    this.turn = turn;
    wallMs = turn.wallMs();
    random = null;
    effects = null;
    effectBytes = 0;
    mintedKeys = 0;
    deletes = false;
    clears = false;
    tainted = true;
  }

  /** Null if the turn asked for nothing. */
  @Nullable List<Effect> effects() {
    return effects;
  }

  int effectBytes() {
    return effectBytes;
  }

  /**
   * Bytes that are the same for two turns only if their results and all that they asked for are.
   */
  byte[] withEffects(byte[] result) {
    if (effects == null) {
      return result;
    }
    Output all = new Output().writeBytes(result);
    effects.forEach(it -> Effect.writeAny(it.causedBy(""), all));
    return all.toBytes();
  }

  /** Marks the turn's letters as a player's, unless that would take them past their limit. */
  void attributeEffects(String player) {
    if (effects == null || player.isEmpty()) {
      return;
    }
    long bytes = 0;
    for (Effect effect : effects) {
      bytes += effect.causedBy(player).weightBytes();
    }
    if (bytes <= Limits.EFFECT_BYTES) {
      effects.replaceAll(it -> it.causedBy(player));
      effectBytes = (int) bytes;
    }
  }

  boolean deletes() {
    return deletes;
  }

  boolean clears() {
    return clears;
  }

  void setFloors(NumberFloors owners) {
    floors = owners;
    versionFloor = owners.versions();
    eventFloor = owners.events();
  }

  long versionAfter(long version) {
    return NumberFloors.versionAfter(version, versionFloor);
  }

  /** Has the next events numbered above all that were published so far. */
  void takeEventsBack() {
    if (floors != null) {
      eventFloor = Math.max(eventFloor, floors.takeEventsBack());
    }
  }

  @Override
  public int restoreEra() {
    return restoreEra.getAsInt();
  }

  @Override
  public long eventFloor() {
    return eventFloor;
  }

  @Override
  public void published(long number) {
    if (floors != null) {
      floors.published(number);
    }
  }

  @Override
  public String key() {
    return id.key();
  }

  @Override
  public Instant now() {
    return Instant.ofEpochMilli(wallMs);
  }

  @Override
  public RandomGenerator random() {
    if (random == null) {
      Output seed = seed();
      if (!updating && chanceOfQueries != null) {
        seed.writeLong(chanceOfQueries.nextLong());
      }
      random = new SplittableRandom(CallId.digestOf(seed.toBytes()).client());
    }
    return random;
  }

  @Override
  public String mintKey() {
    String key =
        ActorId.mintKey(birthRegion, new SecretRandom(seed().writeInt(mintedKeys++).toBytes()));
    return birthRegion == 0 ? key.substring(key.lastIndexOf('~') + 1) : key;
  }

  /** A call's id is unique only within its actor, and a player knows all but the secret. */
  private Output seed() {
    Output seed = new Output().writeLong(secret).writeBytes(id.bytes()).writeLong(wallMs);
    turn.id().write(seed);
    return seed;
  }

  @Override
  public void send(Letter letter) {
    note(addressed(letter, 0));
  }

  @Override
  public void remind(String name, Duration delay, Letter letter) {
    long dueMs = dueMs(delay);
    note(new Effect.Reminder(checked(name), dueMs, dueMs - wallMs, addressed(letter, 0)));
  }

  @Override
  public void repeat(String name, Recurrence schedule, Letter letter) {
    Effect.Send own = addressed(letter, 0);
    require(
        own.to().equals(id) && own.otherwise() == null,
        "what repeats must be a letter to self() with no orElse; let its update send others");
    note(
        new Effect.Reminder(
            checked(name),
            schedule.next(now(), now()).toEpochMilli(),
            Effect.Reminder.NO_TERM,
            own,
            schedule));
  }

  @Override
  public void startTimer(String name, Duration delay, Letter letter) {
    require(delay.compareTo(LONGEST_TIMER) <= 0, "a timer waits ten minutes at most; use remind");
    note(new Effect.Timer(checked(name), dueMs(delay) - wallMs, addressed(letter, 0)));
  }

  @Override
  public void cancel(String name) {
    note(new Effect.Cancellation(checked(name)));
  }

  @Override
  public void delete() {
    deletes = true;
  }

  @Override
  public void clear() {
    clears = true;
  }

  @Override
  public void deleteAfter(Duration delay) {
    note(new Effect.LaterDeletion(dueMs(delay) - wallMs));
  }

  void note(Effect effect) {
    require(
        effectBytes + effect.weightBytes() <= Limits.EFFECT_BYTES,
        "one update may send and schedule "
            + Limits.EFFECT_BYTES
            + " bytes; spread them over more");
    if (effects == null) {
      effects = new ArrayList<>(2);
    }
    effects.add(effect);
    effectBytes += effect.weightBytes();
  }

  private Effect.Send addressed(Letter letter, int depth) {
    int toType = letter.method().type().id();
    String key = letter.key();
    ActorId to = key == null ? id : ActorId.of(toType, whole(key));
    require(to.type() == toType, "self() names the sender, which is of another type; use to(key)");
    require(to.keyBytes() <= Limits.KEY_BYTES, "a key may have " + Limits.KEY_BYTES + " bytes");
    require(depth <= MAX_FALLBACKS, "a letter may have " + MAX_FALLBACKS + " fallbacks");
    Letter otherwise = letter.otherwise();
    return new Effect.Send(
        to,
        letter.method().id(),
        letter.arguments(),
        otherwise == null ? null : addressed(otherwise, depth + 1));
  }

  private long dueMs(Duration delay) {
    require(delay.compareTo(LONGEST_REMINDER) <= 0, "a delay is a hundred years at most");
    return wallMs + (delay.isNegative() ? 0 : delay.toMillis());
  }

  private static String checked(String name) {
    require(
        !name.startsWith(Effect.Reminder.RESERVED),
        "names that start with '" + Effect.Reminder.RESERVED + "' are Tern's; choose another");
    return whole(name);
  }

  private static String whole(String name) {
    require(
        Utf8.canEncode(name),
        "a key or a name has half of a surrogate pair; cut text only between whole characters");
    return name;
  }

  private static void require(boolean holds, String advice) {
    if (!holds) {
      throw new Objection(advice);
    }
  }

  /** Its message is Tern's own and tells nothing of the actor's code, so a caller may see it. */
  static final class Objection extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    Objection(String advice) {
      super(advice);
    }
  }
}
