package dev.tern.core.link;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.List;
import java.util.stream.Stream;

/**
 * The chosen keys that come with a state, of those that its copy may not know.
 *
 * @param keys by version
 * @param omittedThrough the keys of versions up to this one may be left out, for they were too many
 */
public record KeyNews(List<ConfirmedKey> keys, long omittedThrough) {
  public static final KeyNews NONE = new KeyNews(List.of(), 0);

  /** No key that this tells of, or leaves out, has a later version. */
  public long lastVersion() {
    return Math.max(omittedThrough, keys.isEmpty() ? 0 : keys.getLast().version());
  }

  public int sizeBytes() {
    return ConfirmedKey.BYTES * keys.size();
  }

  public KeyNews followedBy(KeyNews later) {
    return new KeyNews(
        Stream.concat(keys.stream(), later.keys.stream()).toList(),
        Math.max(omittedThrough, later.omittedThrough));
  }

  static KeyNews read(Input in) {
    return new KeyNews(in.readList(ConfirmedKey::read), in.readVarLong());
  }

  void write(Output out) {
    out.writeList(keys, ConfirmedKey::write).writeVarLong(omittedThrough);
  }
}
