package dev.tern.server;

import dev.tern.core.Limits;
import dev.tern.core.cluster.Routes;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The routes of one loop, for use on another, which never waits for the first. */
final class MirroredRoutes implements Routes {
  private record Snapshot(int region, Topology topology, List<@Nullable Address> owners) {
    static Snapshot of(Routes routes) {
      return new Snapshot(
          routes.region(),
          routes.topology(),
          IntStream.range(0, Limits.SHARDS).<@Nullable Address>mapToObj(routes::owner).toList());
    }
  }

  private static final long DATE_EVERY_MS = 200;

  private final Routes source;
  private final Loop sourceLoop;
  private final List<Runnable> listeners = new ArrayList<>();
  private final AtomicBoolean doubting = new AtomicBoolean();
  private Snapshot known;

  /** The loops of a process share their monotonic clock. */
  private volatile long dateOffsetMs;

  /** Call it on the source's loop. */
  MirroredRoutes(Routes source, Loop sourceLoop, Loop own) {
    this.source = source;
    this.sourceLoop = sourceLoop;
    this.known = Snapshot.of(source);
    source.onChange(
        () -> {
          Snapshot next = Snapshot.of(source);
          readDate();
          own.execute(() -> take(next));
        });
    mirrorDate();
  }

  private void readDate() {
    long steadyMs = sourceLoop.millis();
    dateOffsetMs = source.dateMs(steadyMs) - steadyMs;
  }

  private void mirrorDate() {
    readDate();
    sourceLoop.scheduleMs(DATE_EVERY_MS, this::mirrorDate);
  }

  @Override
  public long dateMs(long steadyMs) {
    return steadyMs + dateOffsetMs;
  }

  private void take(Snapshot next) {
    known = next;
    listeners.forEach(Runnable::run);
  }

  @Override
  public int region() {
    return known.region();
  }

  @Override
  public Topology topology() {
    return known.topology();
  }

  @Override
  public @Nullable Address owner(int shard) {
    return known.owners().get(shard);
  }

  /** One doubt has all the routes sought again. */
  @Override
  public void doubt(int shard) {
    if (doubting.compareAndSet(false, true)) {
      sourceLoop.execute(
          () -> {
            doubting.set(false);
            source.doubt(shard);
          });
    }
  }

  @Override
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }
}
