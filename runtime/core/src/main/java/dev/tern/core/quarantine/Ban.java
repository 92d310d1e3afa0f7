package dev.tern.core.quarantine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import dev.tern.core.call.CallerNames;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * One method that some callers may not run, on one actor or on all of its type, in one build.
 *
 * @param caller one of {@link CallerNames}, or a group of them
 * @param key null for every actor of the type
 * @param sinceMs on the wall clock
 */
public record Ban(
    long build, String caller, int type, int method, @Nullable String key, long sinceMs) {
  /** Whose fault a stop was cannot be told for sure, so a ban ends this long after the last. */
  public static final long LASTS_MS = 10 * 60_000;

  /** Its node renews a suspicion every few seconds, and a pardon may be lost. */
  private static final long SUSPICION_LASTS_MS = 15_000;

  /** What an operator releases it by. It is the same on every host, and in every region. */
  public String id() {
    Output out = new Output();
    new Ban(build, caller, type, method, key, 0).write(out);
    return HexFormat.of().toHexDigits(CallId.digestOf(out.toBytes()).client());
  }

  boolean covers(StopReport offence) {
    return build == offence.build()
        && type == offence.actor().type()
        && method == offence.method()
        && (key == null || key.equals(offence.actor().key()))
        && (caller.equals(offence.caller())
            || caller.equals(CallerNames.groupOf(offence.caller())));
  }

  /** Whether it names many callers on many actors, which one player could bring about. */
  private boolean isWide() {
    return key == null && !CallerNames.isOne(caller);
  }

  /**
   * Whether an earlier release widened it to callers or actors that had no stop. Now only leaks
   * that have ended nodes do that.
   */
  boolean isOutdated() {
    return !CallerNames.isLetters(caller) && (isWide() || CallerNames.isGroup(caller));
  }

  /** One that guards a node against its end stays, unless it is wide. */
  boolean lapsedAt(long wallMs) {
    if (caller.equals(CallerNames.ANYONE_FOR_NOW)) {
      return wallMs - sinceMs > SUSPICION_LASTS_MS;
    }
    boolean guardsNode = caller.equals(CallerNames.ANYONE) || CallerNames.isLetters(caller);
    return wallMs - sinceMs > LASTS_MS && (!guardsNode || isWide());
  }

  /** Equal for two bans of the same runs. */
  Ban undated() {
    return new Ban(build, caller, type, method, key, 0);
  }

  static Ban read(Input in) {
    return new Ban(
        in.readLong(),
        in.readString(),
        in.readInt(),
        in.readInt(),
        in.readBoolean() ? in.readString() : null,
        in.readLong());
  }

  void write(Output out) {
    out.writeLong(build).writeString(caller).writeInt(type).writeInt(method);
    out.writeBoolean(key != null);
    if (key != null) {
      out.writeString(key);
    }
    out.writeLong(sinceMs);
  }
}
