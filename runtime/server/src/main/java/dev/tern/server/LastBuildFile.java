package dev.tern.server;

import dev.tern.core.cluster.NodeBuild;
import dev.tern.server.config.HostConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Remembers in the data folder which build a node last served with. All its hosts share one. */
final class LastBuildFile implements NodeBuild {
  private static final Logger LOG = LoggerFactory.getLogger(LastBuildFile.class);

  private final DataFolder folder;
  private final String last;
  private final long digest;
  private final boolean mayHaveOldTasks;
  private final long leftFormat3AtMs;
  private final HostConfig.Deploy deploy;
  private final AtomicBoolean marked = new AtomicBoolean();
  private final CompletableFuture<String> refusal = new CompletableFuture<>();

  LastBuildFile(DataFolder folder, HostConfig config) {
    this.digest = BuildDigest.of(config.apps());
    this.deploy = config.deploy();
    this.folder = folder;
    this.mayHaveOldTasks = folder.mayHaveOldTasks();
    this.leftFormat3AtMs = folder.renamedKeys().upgradedAtMs();
    try {
      this.last = folder.build().orElse("");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Completes with the reason if the cluster will not have this build. */
  CompletableFuture<String> refusal() {
    return refusal;
  }

  @Override
  public boolean lastServed(long build) {
    return last.equals(Long.toHexString(build));
  }

  @Override
  public long digest() {
    return digest;
  }

  @Override
  public Set<String> countedDrops() {
    return deploy.countedDrops();
  }

  @Override
  public boolean typesUnchanged() {
    return deploy.typesUnchanged();
  }

  @Override
  public boolean mayHaveOldTasks() {
    return mayHaveOldTasks;
  }

  @Override
  public long leftFormat3AtMs() {
    return leftFormat3AtMs;
  }

  @Override
  public void admitted(long build) {
    if (!marked.getAndSet(true)) {
      Thread.ofPlatform().name("tern-build-mark").start(() -> mark(build));
    }
  }

  @Override
  public void refused(String objection) {
    refusal.complete(objection);
  }

  private void mark(long build) {
    try {
      folder.markBuild(Long.toHexString(build));
    } catch (IOException e) {
      LOG.warn(
          "Cannot note the build in the data folder ({}); it is checked again at the next start",
          e.toString());
    }
  }
}
