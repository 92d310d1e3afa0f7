package dev.tern.server.security;

import dev.tern.server.config.IssuerConfig;
import dev.tern.transport.ReloadingFiles;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** A node's {@link TokenKeys} as they now are, in its files and at its login services. */
final class TrustedKeys implements Supplier<TokenKeys>, AutoCloseable {
  private final ReloadingFiles<TokenKeys> files;
  private final List<IssuerConfig> issuers;

  /** By the issuer's place in that list. */
  private final Map<Integer, PublishedKeys> published = new LinkedHashMap<>();

  private volatile TokenKeys all;

  TrustedKeys(ReloadingFiles<TokenKeys> files, List<IssuerConfig> issuers) {
    this.files = files;
    this.issuers = issuers;
    this.all = files.get();
    for (int entry = 0; entry < issuers.size(); entry++) {
      if (issuers.get(entry).jwksUri() instanceof URI uri) {
        published.put(entry, new PublishedKeys(uri, this::combine));
      }
    }
    published.values().forEach(PublishedKeys::start);
  }

  @Override
  public TokenKeys get() {
    return all;
  }

  /** Reads the files again, if they have changed. */
  void refresh() {
    TokenKeys before = files.get();
    files.refresh();
    if (!files.get().equals(before)) {
      combine();
    }
  }

  void noteUnknownKey() {
    published.values().forEach(PublishedKeys::fetchSoon);
  }

  @Override
  public void close() {
    published.values().forEach(PublishedKeys::close);
  }

  private synchronized void combine() {
    TokenKeys keys = files.get();
    for (Map.Entry<Integer, PublishedKeys> it : published.entrySet()) {
      keys = keys.with(it.getKey(), issuers.get(it.getKey()), it.getValue().keys());
    }
    all = keys;
  }
}
