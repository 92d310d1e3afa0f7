package dev.tern.server.security;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.core.access.AccessPolicy;
import dev.tern.core.access.AccessRule;
import dev.tern.core.access.RenamedKeys;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.schema.Catalog;
import dev.tern.server.config.BadConfig;
import dev.tern.server.config.IssuerConfig;
import dev.tern.server.config.NodeConfig;
import dev.tern.server.config.SecurityConfig;
import dev.tern.transport.ClientAuthenticator;
import dev.tern.transport.OpenFiles;
import dev.tern.transport.RateLimits;
import dev.tern.transport.ReloadingFiles;
import dev.tern.transport.Tls;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How one node knows who is calling. Any thread may use it. */
public final class NodeAuthentication implements ClientAuthenticator, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeAuthentication.class);
  private static final long RELOAD_EVERY_MS = 1000;

  private record Certified(Tls tls, Instant until) {}

  private record Secured(
      ReloadingFiles<Certified> node,
      ReloadingFiles<Certified> web,
      TrustedKeys keys,
      TokenVerifier tokens,
      ScheduledExecutorService reloader) {}

  private final AccessPolicy policy;
  private final RateLimits rates;
  private final OpenFiles files;
  private final @Nullable Secured secured;

  /** Throws {@link BadConfig} if a certificate or a key is not usable. */
  public NodeAuthentication(NodeConfig config, Catalog catalog) {
    this(config, catalog, RenamedKeys.NONE, null);
  }

  /** The same, for a node that serves calls, and holds its data folder. */
  public NodeAuthentication(NodeConfig config, Catalog catalog, RenamedKeys renamed) {
    this(config, catalog, renamed, config.dataDir());
  }

  private NodeAuthentication(
      NodeConfig config, Catalog catalog, RenamedKeys renamed, @Nullable Path dataDir) {
    SecurityConfig security = config.security();
    policy = new AccessPolicy(catalog, security == null ? List.of() : security.rules(), renamed);
    rates = config.limits();
    files = OpenFiles.hereWith(config.network().maxSockets());
    secured = security == null ? null : secure(config.cluster(), security, dataDir);
    policy.rules().forEach(rule -> warnIfIdle(rule, catalog));
  }

  private static Secured secure(String cluster, SecurityConfig it, @Nullable Path dataDir) {
    ReloadingFiles<Certified> node =
        follow(
            List.of(it.authority(), it.certificate(), it.key()),
            () -> {
              Pem.checkPair(cluster, it.certificate(), it.key());
              Pem.checkTrusted(it.authority(), it.certificate());
              return new Certified(
                  Tls.ofNode(it.authority(), it.certificate(), it.key()),
                  Pem.expiry(it.certificate(), it.authority()));
            });
    ReloadingFiles<Certified> web =
        follow(
            List.of(it.httpCertificate(), it.httpKey()),
            () -> {
              Pem.checkPair(null, it.httpCertificate(), it.httpKey());
              return new Certified(
                  Tls.ofWeb(it.httpCertificate(), it.httpKey()), Pem.expiry(it.httpCertificate()));
            });
    List<Path> keyFiles =
        Stream.concat(Stream.of(it.tokenKeys()), it.issuers().stream().map(IssuerConfig::keys))
            .filter(Objects::nonNull)
            .toList();
    TrustedKeys keys =
        using(keyFiles, () -> new TrustedKeys(keyFiles, it.tokenKeys(), it.issuers(), dataDir));
    ScheduledExecutorService reloader =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("tern-reload").daemon().factory());
    var _ =
        reloader.scheduleWithFixedDelay(
            () -> {
              node.refresh();
              web.refresh();
              keys.refresh();
            },
            RELOAD_EVERY_MS,
            RELOAD_EVERY_MS,
            TimeUnit.MILLISECONDS);
    return new Secured(
        node, web, keys, new TokenVerifier(keys, keys::noteUnknownKey, it.audience()), reloader);
  }

  private static <T> ReloadingFiles<T> follow(List<Path> files, Supplier<T> reader) {
    return using(files, () -> new ReloadingFiles<>(files, reader));
  }

  private static <T> T using(List<Path> files, Supplier<T> reader) {
    try {
      return reader.get();
    } catch (IllegalArgumentException e) {
      throw new BadConfig("cannot use " + files + ": " + e.getMessage());
    }
  }

  /** Not an error, because in a rolling upgrade the rules may be ahead of this node's jar. */
  private static void warnIfIdle(AccessRule rule, Catalog catalog) {
    if (rule.actor().equals(AccessRule.ANY) || catalog.types().isEmpty()) {
      return;
    }
    ActorType<?> type = catalog.type(rule.actor());
    List<String> known =
        type == null ? List.of() : type.methods().stream().map(ActorMethod::name).toList();
    for (String method : rule.methods()) {
      boolean general =
          List.of(AccessRule.ANY, AccessRule.QUERIES, AccessRule.MOVE).contains(method);
      if (type == null || !(general || known.contains(method))) {
        LOG.warn("security.rules names {}.{}, which this node does not host", rule.actor(), method);
      }
    }
  }

  @Override
  public VerifiedToken admit(@Nullable String token) {
    return secured == null ? VerifiedToken.OPEN : secured.tokens().verify(token);
  }

  /** The pass of a good token that this node has verified before, and otherwise null. */
  public @Nullable VerifiedToken recall(String token) {
    return secured == null ? VerifiedToken.OPEN : secured.tokens().recall(token);
  }

  @Override
  public @Nullable RateLimits rates() {
    return secured == null ? null : rates;
  }

  @Override
  public OpenFiles openFiles() {
    return files;
  }

  @Override
  public AccessPolicy policy() {
    return policy;
  }

  /** For the node's own port and its dials, or null if the cluster is open. */
  public @Nullable Supplier<Tls> nodeTls() {
    return secured instanceof Secured it ? () -> it.node().get().tls() : null;
  }

  /** For the HTTP port, or null if the cluster is open. */
  public @Nullable Supplier<Tls> webTls() {
    return secured instanceof Secured it ? () -> it.web().get().tls() : null;
  }

  /** Until the first of the certificates in use expires. In an open cluster it is infinite. */
  public double certificatesLastS() {
    if (secured == null) {
      return Double.POSITIVE_INFINITY;
    }
    long untilS =
        Math.min(
            secured.node().get().until().getEpochSecond(),
            secured.web().get().until().getEpochSecond());
    return (double) (untilS - Instant.now().getEpochSecond());
  }

  @Override
  public void close() {
    if (secured != null) {
      secured.reloader().shutdown();
      secured.keys().close();
    }
  }
}
