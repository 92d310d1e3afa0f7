package dev.tern.bench.load;

import dev.tern.api.spi.Answer;
import dev.tern.bench.actors.Stamp;
import dev.tern.bench.check.Findings;
import dev.tern.bench.load.SentinelActors.Witness;
import dev.tern.client.TernClient;
import dev.tern.core.caller.CallerSettings;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Writes to one region without a pause, right up to the last power cut. An update that is answered
 * before it is durable can be lost only in the milliseconds after that answer, and the workload's
 * own calls have all ended by then.
 */
public final class PowerCutLoad implements AutoCloseable {
  private static final int ACTORS = 128;
  private static final int MULTI_INSTANCE = 32;
  private static final int WARM_WRITES = 20 * ACTORS;
  private static final int WARM_PATIENCE_S = 20;

  private final ClusterEntry site;
  private final int region;
  private final TernClient client;
  private final List<Witness> witnesses;
  private final Map<Witness, Long> confirmed = new ConcurrentHashMap<>();
  private final CountDownLatch warm = new CountDownLatch(WARM_WRITES);

  /** Connects, and starts writing. */
  public PowerCutLoad(ClusterEntry site, int region) {
    this.site = site;
    this.region = region;
    this.client = connect();
    this.witnesses = SentinelActors.mint(client, ACTORS, MULTI_INSTANCE);
    witnesses.forEach(it -> write(it, 1));
  }

  /** Waits until the writes are in full flow, and returns false if they do not get there. */
  public boolean awaitFlow() throws InterruptedException {
    return warm.await(WARM_PATIENCE_S, TimeUnit.SECONDS);
  }

  /** Stops writing. What was confirmed is remembered. */
  @Override
  public void close() {
    client.close();
  }

  /** Once the power is back, checks that every write which was confirmed is there. */
  public void readBack(Findings findings) {
    List<Answer> answers;
    try (TernClient reader = connect()) {
      answers = SentinelActors.insist(reader, witnesses, Witness::read);
    }
    for (int i = 0; i < ACTORS; i++) {
      Witness witness = witnesses.get(i);
      long least = confirmed.getOrDefault(witness, 0L);
      Stamp found = SentinelActors.stampOf(answers.get(i));
      findings.add(Findings.Count.WRITES_BEFORE_THE_CUT, least);
      if (found == null) {
        findings.violate(5, witness.key(), "it could not be read back: " + answers.get(i), 1);
      } else if (found.version() < least
          || found.chain() != SentinelActors.chainAt(found.version())) {
        findings.violate(
            5,
            witness.key(),
            "write %d was confirmed as the power was cut, but version %d with chain %x was read back"
                .formatted(least, found.version(), found.chain()),
            1);
      }
    }
  }

  /**
   * A write that may have been applied ends the series, so that no number is skipped or repeated.
   */
  private void write(Witness witness, long number) {
    client.call(
        witness.write(number),
        answer -> {
          if (answer instanceof Answer.Confirmed) {
            confirmed.put(witness, number);
            warm.countDown();
            write(witness, number + 1);
          }
        });
  }

  private TernClient connect() {
    return site.withoutLinger()
        .connect(region, CallerSettings.defaults(), SentinelActors.CONNECT_PATIENCE);
  }
}
