package dev.tern.bench.load;

import dev.tern.api.Tern;
import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.bench.actors.BenchMultiRef;
import dev.tern.bench.actors.Stamp;
import dev.tern.bench.check.Observation;
import dev.tern.bench.score.TallyRecorder;

/** Times how long a sample of confirmed writes take to be seen in every member region. */
final class VisibilityProbes {
  private static final int SAMPLE_EVERY_MS = 500;
  private static final int POLL_EVERY_MS = 100;

  private final LoadClient lane;
  private final double limitMs;

  /** By op, so that a hot actor does not crowd the others out of the sample. */
  private final double[] nextSampleMs;

  VisibilityProbes(LoadClient lane) {
    this.lane = lane;
    this.limitMs = lane.stage().world().workload().pass().visibleP99Ms();
    this.nextSampleMs = new double[lane.stage().rulebook().opNames().size()];
  }

  void consider(TallyRecorder.Entry entry, int actor, long version, double nowMs) {
    if (nowMs >= nextSampleMs[entry.op()]
        && nowMs < lane.stage().world().timeline().endMs()
        && lane.stage().rulebook().isCalm((int) nowMs, limitMs)) {
      nextSampleMs[entry.op()] = nowMs + SAMPLE_EVERY_MS;
      new Probe(entry, actor, version, nowMs).start();
    }
  }

  private final class Probe {
    private final TallyRecorder.Entry entry;
    private final int actor;
    private final long version;
    private final double confirmedMs;
    private int blindRegions;

    Probe(TallyRecorder.Entry entry, int actor, long version, double confirmedMs) {
      this.entry = entry;
      this.actor = actor;
      this.version = version;
      this.confirmedMs = confirmedMs;
    }

    void start() {
      lane.opened();
      int members = lane.stage().rulebook().at((int) confirmedMs).members();
      blindRegions = Integer.bitCount(members);
      for (int region = 0; region < Integer.SIZE; region++) {
        if ((members >> region & 1) != 0) {
          poll(region);
        }
      }
    }

    private void poll(int region) {
      Tern gate = lane.stage().gates().get(region);
      if (gate == null) {
        heard(region, false);
        return;
      }
      gate.call(
          BenchMultiRef.Requests.read(lane.stage().roll().name(actor), new byte[0], 0, 0)
              .withView(View.CONFIRMED),
          answer -> lane.loop().execute(() -> heard(region, shows(answer))));
    }

    private boolean shows(Answer answer) {
      Stamp stamp =
          answer instanceof Answer.Confirmed it ? CallObserver.stampOf(it.result()) : null;
      if (stamp != null) {
        lane.tell(
            new Observation.Read(actor, stamp.version(), stamp.chain(), Observation.NO_FLOOR));
      }
      return stamp != null && stamp.version() >= version;
    }

    private void heard(int region, boolean seen) {
      double tookMs = lane.nowMs() - confirmedMs;
      if (!seen && tookMs <= limitMs) {
        lane.loop().scheduleMs(POLL_EVERY_MS, () -> poll(region));
      } else if (--blindRegions == 0) {
        lane.scorecard().probed(entry, tookMs);
        lane.closed();
      }
    }
  }
}
