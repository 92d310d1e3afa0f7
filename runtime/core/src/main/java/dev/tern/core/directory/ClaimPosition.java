package dev.tern.core.directory;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/**
 * A place in the directory's log. A log that holds it holds every claim that came before it.
 *
 * @param round the {@link DirectoryCheck} under which it was written. A log goes back only between
 *     rounds.
 * @param claims rises with each claim that the round takes, and leaps with each leader
 */
public record ClaimPosition(long round, long claims) {
  public static final ClaimPosition NONE = new ClaimPosition(0, 0);

  /** Whether this lies before the other, in the same round. */
  public boolean precedes(ClaimPosition other) {
    return round == other.round && claims < other.claims;
  }

  public static ClaimPosition read(Input in) {
    return new ClaimPosition(in.readLong(), in.readVarLong());
  }

  public void write(Output out) {
    out.writeLong(round).writeVarLong(claims);
  }
}
