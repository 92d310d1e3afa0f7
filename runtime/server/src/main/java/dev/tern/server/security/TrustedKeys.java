package dev.tern.server.security;

import dev.tern.server.config.IssuerConfig;
import dev.tern.transport.ReloadingFiles;
import java.net.URI;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's {@link TokenKeys} as they now are, in its files and at its login services. */
final class TrustedKeys implements Supplier<TokenKeys>, AutoCloseable {
  private final ReloadingFiles<?> files;
  private final List<IssuerConfig> issuers;

  /** By the issuer's place in that list. */
  private final Map<Integer, PublishedKeys> published = new LinkedHashMap<>();

  private volatile TokenKeys ofFiles;
  private volatile TokenKeys all;

  /**
   * Throws {@link IllegalArgumentException} if anything is wrong with the files.
   *
   * @param dataDir where published keys are kept, or null if the folder is not this process's
   */
  TrustedKeys(
      List<Path> paths, Path operatorKeys, List<IssuerConfig> issuers, @Nullable Path dataDir) {
    this.issuers = issuers;
    this.ofFiles = TokenKeys.read(operatorKeys, issuers);
    this.all = ofFiles;
    this.files = new ReloadingFiles<>(paths, () -> readAgain(operatorKeys));
    for (int entry = 0; entry < issuers.size(); entry++) {
      if (issuers.get(entry).jwksUri() instanceof URI uri) {
        KeptKeys kept = dataDir == null ? null : KeptKeys.of(dataDir, uri);
        published.put(entry, new PublishedKeys(uri, kept, this::combine));
      }
    }
    combine();
    published.values().forEach(PublishedKeys::start);
  }

  @Override
  public TokenKeys get() {
    return all;
  }

  /** Reads the files again, if they have changed. */
  void refresh() {
    files.refresh();
  }

  /** Takes up all that it can, and then throws if the files should be tried again. */
  private TokenKeys readAgain(Path operatorKeys) {
    TokenKeys read = ofFiles.readAgain(operatorKeys);
    if (!read.hasSameKeysAs(ofFiles)) {
      ofFiles = read;
      combine();
    }
    if (!read.problems().isEmpty()) {
      throw new IllegalArgumentException(
          String.join("; ", read.problems()) + ". All their other changes are in force");
    }
    return read;
  }

  void noteUnknownKey() {
    published.values().forEach(PublishedKeys::fetchSoon);
  }

  @Override
  public void close() {
    published.values().forEach(PublishedKeys::close);
  }

  private synchronized void combine() {
    TokenKeys keys = ofFiles;
    for (Map.Entry<Integer, PublishedKeys> it : published.entrySet()) {
      keys = keys.with(it.getKey(), issuers.get(it.getKey()), it.getValue().keys());
    }
    all = keys;
  }
}
