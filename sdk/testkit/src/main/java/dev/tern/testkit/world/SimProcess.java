package dev.tern.testkit.world;

import dev.tern.core.port.CutNumber;
import dev.tern.core.port.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** One run of one process. A restart is a new process of the same name. */
public final class SimProcess {
  /** What a process is there for. Faults tell them apart. */
  public enum Role {
    NODE,
    CLIENT,
    STORE
  }

  private static final long WALL_ORIGIN_MS = 1_800_000_000_000L;
  private static final long MAX_BLOCKING_NANOS = 100 * World.MS;
  private static final long MAX_TIMER_LAG_NANOS = 200_000;
  private static final int READINGS_A_LAG = 20;

  private final World world;
  private final String region;
  private final String name;
  private final Role role;
  private final CutNumber cutNumber = new CutNumber();
  private long originNanos;
  private final Queue<World.Event> overdue = new ArrayDeque<>(0);
  private LongSupplier allocation = () -> 0;
  private long wallStepMs;

  private boolean dead;
  private int pauses;
  private boolean inTurn;
  private long starvedUntilNanos;
  private long readingNanos;
  private long lagsUntilNanos;
  private int lagMicros;

  /** When the work that the process has begun will be over. Until then it begins no other. */
  private long busyUntilNanos;

  public SimProcess(World world, String region, String name, Role role) {
    this.world = world;
    this.region = region;
    this.name = name;
    this.role = role;
    // As with System.nanoTime, the origin is anywhere, so code that takes 0 for "never" is caught.
    this.originNanos = world.random().nextLong(-1L << 50, 1L << 50);
  }

  public String region() {
    return region;
  }

  public String name() {
    return name;
  }

  public Role role() {
    return role;
  }

  /** A client has none that anyone hears of. */
  CutNumber cutNumber() {
    return role == Role.CLIENT ? new CutNumber() : cutNumber;
  }

  public boolean alive() {
    return !dead;
  }

  /** Ends the process with no word to anyone. {@link SimNetwork#hangUp} tells its peers. */
  public void kill() {
    dead = true;
    overdue.clear();
  }

  /**
   * Sets what its loops take for the bytes that have been allocated. The JVM's would not repeat.
   */
  public void countAllocationBy(LongSupplier bytes) {
    allocation = bytes;
  }

  /** Freezes the process for a while. Its timers and messages wait, and its clocks run on. */
  public void pause(long ms) {
    pauses++;
    world.after(ms * World.MS, this::resume);
  }

  /**
   * Leaves the process short of CPU for a while. Its turns, which otherwise take no time, then take
   * so long for each reading of a clock.
   */
  public void starve(long ms, long nanosAReading) {
    starvedUntilNanos = world.nanos() + ms * World.MS;
    readingNanos = nanosAReading;
    lag(ms, READINGS_A_LAG * nanosAReading / 1000);
  }

  /**
   * Has its loops report a {@linkplain Loop#lagMicros lag} for a while, and changes nothing else.
   */
  public void lag(long ms, long micros) {
    lagsUntilNanos = world.nanos() + ms * World.MS;
    lagMicros = Math.clamp(micros, 0, Integer.MAX_VALUE);
  }

  /** Has the turn that is running take so much longer. */
  public void work(long ms) {
    busyUntilNanos = nowNanos() + ms * World.MS;
  }

  /** A pause through which its monotonic clock stands still, as a suspended machine's does. */
  public void suspend(long ms) {
    pause(ms);
    originNanos -= ms * World.MS;
  }

  public void stepWallClock(long ms) {
    wallStepMs += ms;
    if (role == Role.NODE) {
      world.furthestWallStepMs = Math.max(world.furthestWallStepMs, wallStepMs);
    }
  }

  /** By how much its wall clock is behind the furthest that any node's has been put ahead. */
  public long behindFurthestClockMs() {
    return world.furthestWallStepMs - wallStepMs;
  }

  public Loop newLoop() {
    return new SimLoop(world.random().split());
  }

  @Override
  public String toString() {
    return name;
  }

  void at(long nanos, Runnable task) {
    world.schedule(this, nanos, task);
  }

  boolean admits(World.Event event) {
    if (pauses > 0 && !dead) {
      overdue.add(event);
    }
    return pauses == 0 && !dead;
  }

  /** The world's time as the process has it: later, while a turn is taking time. */
  long nowNanos() {
    return Math.max(world.nanos(), busyUntilNanos);
  }

  void runTurn(Runnable task) {
    inTurn = true;
    task.run();
    inTurn = false;
    if (busyUntilNanos > world.nanos()) {
      pauses++;
      world.after(busyUntilNanos - world.nanos(), this::resume);
    }
  }

  private void resume() {
    pauses--;
    while (pauses == 0 && !overdue.isEmpty()) {
      world.run(overdue.remove());
    }
  }

  private final class SimLoop implements Loop {
    private final RandomGenerator random;
    private boolean beside;

    SimLoop(RandomGenerator random) {
      this.random = random;
    }

    @Override
    public long nanos() {
      if (inTurn && nowNanos() < starvedUntilNanos) {
        busyUntilNanos = Math.min(nowNanos() + readingNanos, starvedUntilNanos);
      }
      return originNanos + nowNanos();
    }

    @Override
    public int lagMicros() {
      return world.nanos() < lagsUntilNanos ? lagMicros : 0;
    }

    @Override
    public long allocatedBytes() {
      return allocation.getAsLong();
    }

    @Override
    public long wallMs() {
      return WALL_ORIGIN_MS + nowNanos() / World.MS + wallStepMs;
    }

    @Override
    public RandomGenerator random() {
      return random;
    }

    @Override
    public void execute(Runnable task) {
      at(handOverNanos(), task);
    }

    @Override
    public boolean offload(Object kind, Runnable work) {
      BooleanSupplier once =
          () -> {
            work.run();
            return false;
          };
      at(world.nanos() + world.random().nextLong(MAX_BLOCKING_NANOS), () -> runBeside(once));
      return true;
    }

    @Override
    public void offloadSteps(BooleanSupplier step) {
      at(
          handOverNanos()
              + world.random().nextLong(MAX_BLOCKING_NANOS >> world.random().nextInt(3)),
          () -> runBeside(step));
    }

    /** The time that a step takes holds up what follows from it, and not the loop. */
    private void runBeside(BooleanSupplier step) {
      long loopBusyUntilNanos = busyUntilNanos;
      beside = true;
      if (step.getAsBoolean()) {
        world.count("loop: offloaded work went on in a later step");
        offloadSteps(step);
      }
      beside = false;
      busyUntilNanos = loopBusyUntilNanos;
    }

    private long handOverNanos() {
      return beside ? nowNanos() : world.nanos();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      long lagNanos = 1 + world.random().nextLong(MAX_TIMER_LAG_NANOS);
      return world.schedule(SimProcess.this, nowNanos() + Math.max(0, delayNanos) + lagNanos, task);
    }
  }
}
