package dev.tern.store.raft.wire;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.directory.Standby;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names a guest store.
 *
 * @param region the id of the region that it stands by for
 * @param siteTerm that region's, once this store has been promoted
 * @param since the revision in which its holder was chosen
 */
public record GuestId(int region, int siteTerm, long since) {
  private static final Pattern NAME =
      Pattern.compile("guest-(\\d{1,9})-site-(\\d{1,9})-since-(\\d{1,18})(-\\d+)?");

  /** The store that a region's standby or spare keeps for it. */
  public static GuestId at(int holder, int region, Standby plan) {
    return new GuestId(region, plan.siteTerm() + 1, plan.since(holder));
  }

  /** The store that a promoted region runs on. */
  public static GuestId promoted(int region, Standby plan) {
    return new GuestId(region, plan.siteTerm(), plan.siteSince());
  }

  /** Reads a {@link #name} or a {@link #founderName}. */
  public static Optional<GuestId> parse(String name) {
    Matcher parts = NAME.matcher(name);
    return parts.matches()
        ? Optional.of(
            new GuestId(
                Integer.parseInt(parts.group(1)),
                Integer.parseInt(parts.group(2)),
                Long.parseLong(parts.group(3))))
        : Optional.empty();
  }

  /** That of its folder. */
  public String name() {
    return "guest-" + region + "-site-" + siteTerm + "-since-" + since;
  }

  /** A store's identity lists its founders, so every disk of it knows which guest store it is. */
  public String founderName(int number) {
    return name() + "-" + number;
  }

  public static GuestId read(Input in) {
    return new GuestId(in.readVarInt(), in.readVarInt(), in.readVarLong());
  }

  public Output write(Output out) {
    return out.writeVarLong(region).writeVarLong(siteTerm).writeVarLong(since);
  }
}
