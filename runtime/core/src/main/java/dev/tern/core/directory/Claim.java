package dev.tern.core.directory;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Result;

/**
 * The directory's answer to a claim.
 *
 * @param location the entry that stands
 * @param position to be stored with an actor that is created on this answer. It is {@link
 *     ClaimPosition#NONE} while the directory is being checked: the location is then only a hint.
 * @param forgetful whether the directory may have lost names. The regions cannot give back those of
 *     actors that died with a lost region, so a free name may be one of them.
 */
public record Claim(Location location, ClaimPosition position, boolean forgetful) {
  public Claim(Location location, ClaimPosition position) {
    this(location, position, false);
  }

  public boolean binding() {
    return !position.equals(ClaimPosition.NONE);
  }

  /** An answer that has not even a hint counts as none. */
  public Result<Claim> asResult() {
    return binding() || location.region() != 0
        ? new Result.Ok<>(this)
        : new Result.Failed<>(DirectoryCheck.UNFINISHED);
  }

  public static Claim read(Input in) {
    return new Claim(Location.read(in), ClaimPosition.read(in), in.readBoolean());
  }

  public void write(Output out) {
    location.write(out);
    position.write(out);
    out.writeBoolean(forgetful);
  }
}
