package dev.tern.bench.load;

import dev.tern.api.spi.Answer;
import dev.tern.bench.actors.BenchSingleType;
import dev.tern.bench.actors.Stamp;
import dev.tern.bench.check.Observation;
import dev.tern.bench.check.Observation.Place;
import org.jspecify.annotations.Nullable;

/** One call to one actor, which turns what becomes of it into observations for the checker. */
sealed class CallObserver permits Call {
  final LoadClient lane;
  private final int actor;
  private final long id;
  private final int round;
  private final boolean nested;
  private final long floor;
  private boolean accepted;
  private long epoch = Place.NONE.epoch();
  private long position = Place.NONE.position();

  /** To be made just before the call leaves. The id of a read is 0. */
  CallObserver(LoadClient lane, int actor, long id, int round, boolean nested) {
    this.lane = lane;
    this.actor = actor;
    this.id = id;
    this.round = round;
    this.nested = nested;
    this.floor =
        lane.stage().roll().multiInstance(actor)
            ? Observation.NO_FLOOR
            : lane.stage().floors().of(actor);
  }

  /** Carries on from another trace, which must hear no more. */
  CallObserver(CallObserver other) {
    this.lane = other.lane;
    this.actor = other.actor;
    this.id = other.id;
    this.round = other.round;
    this.nested = other.nested;
    this.floor = other.floor;
    this.accepted = other.accepted;
    this.epoch = other.epoch;
    this.position = other.position;
  }

  /** Every method but a task returns a stamp, in one encoding. */
  static @Nullable Stamp stampOf(byte @Nullable [] result) {
    return result == null ? null : BenchSingleType.READ.decode(result);
  }

  int actor() {
    return actor;
  }

  boolean writes() {
    return id != 0;
  }

  boolean multiInstance() {
    return floor == Observation.NO_FLOOR;
  }

  boolean accepted() {
    return accepted;
  }

  void hear(Answer answer) {
    switch (answer) {
      case Answer.Confirmed it -> {
        Stamp stamp = stampOf(it.result());
        if (stamp != null && stamp.version() != it.version()) {
          wrong(
              3,
              "the runtime counts " + it.version() + " updates, and the actor " + stamp.version());
        }
        confirmed(stamp);
      }
      case Answer.Tentative it -> tentative(it);
      case Answer.Rejected _ -> declined();
      // A refusal is no verdict: it leaves a tentative update as open as it was.
      case Answer.Refused _, Answer.Invalid _ when !accepted -> declined();
      default -> doubted();
    }
  }

  void confirmed(@Nullable Stamp stamp) {
    if (stamp == null) {
      if (writes()) {
        lane.tell(new Observation.Saved(actor, write()));
      }
      return;
    }
    if (!multiInstance()) {
      lane.stage().floors().raise(actor, stamp.version());
    }
    lane.tell(
        writes()
            ? new Observation.Confirmed(
                actor, write(), stamp.version(), stamp.chain(), stamp.won(), floor, place())
            : new Observation.Read(actor, stamp.version(), stamp.chain(), floor));
  }

  void noteAccepted() {
    if (writes() && !accepted) {
      accepted = true;
      lane.tell(new Observation.Accepted(actor));
    }
  }

  void doubted() {
    if (writes()) {
      lane.tell(new Observation.Doubted(actor, write()));
    }
  }

  private void declined() {
    if (writes()) {
      lane.tell(new Observation.Declined(actor, write()));
    }
  }

  private void tentative(Answer.Tentative it) {
    if (!multiInstance()) {
      wrong(1, "a single-instance actor gave a tentative answer");
    }
    noteAccepted();
    Stamp stamp = stampOf(it.result());
    if (stamp != null) {
      epoch = it.epoch();
      position = it.position();
      lane.tell(
          new Observation.View(
              actor, lane.region(), id, it.version(), stamp.version(), stamp.chain(), place()));
    }
  }

  private Place place() {
    return new Place(epoch, position);
  }

  private Observation.Write write() {
    return new Observation.Write(
        id, round, nested ? Observation.UNKNOWN_REGION : lane.region(), accepted);
  }

  private void wrong(int rule, String problem) {
    lane.tell(new Observation.Wrong(actor, rule, problem));
  }
}
