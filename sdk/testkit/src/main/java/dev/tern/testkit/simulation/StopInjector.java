package dev.tern.testkit.simulation;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.world.World;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Stops runs of the probes. A third of the updates that throw are poisoned, and are stopped in
 * every run. Any other append may be stopped once in a run that decides nothing, or under a cut
 * limit at its sequencer, and so may a decoding or a save. So the invariants need no excuse: no
 * innocent update may be rejected.
 */
final class StopInjector implements StoppableType.Judge {
  record StoppedRun(String method, ByteBuffer arguments) {}

  private static final double CHANCE = 0.03;

  /** Codecs that are stopped again and again are not taken for chance, and rightly so. */
  private static final long CODEC_GAP_MS = 1500;

  private static final Class<?> COPY_RUNS = coreClass("dev.tern.core.copy.TentativeState");
  private static final Class<?> UNDO_RUNS = coreClass("dev.tern.core.state.RedoLog");

  private static final Class<?> SEQUENCER_RUNS =
      coreClass("dev.tern.core.sequencer.BatchExecution");

  private final World world;
  private final SplittableRandom random;

  /** The arguments of the appends that were stopped. */
  private final Set<ByteBuffer> stopped = new HashSet<>();

  private final List<StoppedRun> stoppedRuns = new ArrayList<>();
  private boolean cutShort;
  private long untilMs;
  private long nextCodecMs;

  StopInjector(World world, long seed) {
    this.world = world;
    this.random = new SplittableRandom(seed);
  }

  Catalog dealTo(Catalog catalog) {
    return new Catalog(
        catalog.types().stream().<ActorType<?>>map(it -> new StoppableType<>(it, this)).toList());
  }

  void runUntilMs(long endMs) {
    untilMs = endMs;
  }

  @Override
  public boolean stopsMethod(String name, Input arguments) {
    ByteBuffer key = ByteBuffer.wrap(arguments.readRaw(arguments.remaining()));
    boolean stops = stops(name, key);
    if (stops) {
      stoppedRuns.add(new StoppedRun(name, key));
    }
    return stops;
  }

  List<StoppedRun> stoppedRuns() {
    return stoppedRuns;
  }

  private boolean stops(String name, ByteBuffer key) {
    if (name.equals("appendAndThrow") && key.hashCode() % 3 == 0) {
      return dealt("stop of a poisoned update");
    }
    if (!name.startsWith("append") || !chance()) {
      return false;
    }
    if (decidesNothing()) {
      return stopped.add(key) && dealt("stop by chance");
    }
    cutShort = calledFrom(SEQUENCER_RUNS) && stopped.add(key);
    return cutShort && dealt("stop under a cut limit");
  }

  @Override
  public boolean cutItShort() {
    boolean was = cutShort;
    cutShort = false;
    return was;
  }

  @Override
  public boolean stopsDecoding() {
    return stopsCodec("stop of a decoding");
  }

  @Override
  public boolean stopsSaving() {
    return stopsCodec("stop of a save");
  }

  /** Whether the run under way is one at a copy. */
  static boolean atACopy() {
    return calledFrom(COPY_RUNS);
  }

  private static boolean decidesNothing() {
    return atACopy() || calledFrom(UNDO_RUNS);
  }

  private static boolean calledFrom(Class<?> caller) {
    return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .walk(frames -> frames.anyMatch(it -> it.getDeclaringClass() == caller));
  }

  /** The classes are not public. Looking them up makes a rename fail every seed. */
  private static Class<?> coreClass(String name) {
    try {
      return Class.forName(name);
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(name + " is gone; give StopDealer its new name", e);
    }
  }

  private boolean stopsCodec(String what) {
    if (world.millis() < nextCodecMs || !chance()) {
      return false;
    }
    nextCodecMs = world.millis() + CODEC_GAP_MS;
    return dealt(what);
  }

  private boolean chance() {
    return world.millis() < untilMs && random.nextDouble() < CHANCE;
  }

  private boolean dealt(String what) {
    world.count(what);
    world.trace(() -> "FAULT " + what);
    return true;
  }
}
