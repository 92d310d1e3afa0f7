package dev.tern.store.raft.adapter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Output;
import dev.tern.core.port.Result;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A loop claims names of a directory that takes 200 ms to answer. */
class PackedEntryTest {
  private static final int LINGER_MS = 2;
  private static final int ANSWER_MS = 200;

  private final ScriptedGroup group = new ScriptedGroup();
  private final PackedEntry entries = new PackedEntry(group, group.client, LINGER_MS, Output::new);
  private final List<Long> waitsMs = new ArrayList<>();

  @BeforeEach
  void findTheLeader() {
    add();
    group.runMs(50);
    waitsMs.clear();
    group.requests = 0;
    group.syncMs = ANSWER_MS;
  }

  @Test
  void aSteadyStreamGoesInFewEntriesAndWaitsLittleLonger() {
    addForOneSecond();

    assertThat(group.requests).isLessThan(60);
    assertThat(waitsMs).hasSize(1000).allMatch(it -> it <= ANSWER_MS + 25);
  }

  @Test
  void aLoneChangeAfterwardsLingersNoLongerThanAtFirst() {
    addForOneSecond();
    waitsMs.clear();

    add();
    group.runMs(1000);

    assertThat(waitsMs).containsExactly((long) ANSWER_MS + LINGER_MS);
  }

  private void addForOneSecond() {
    for (int ms = 0; ms < 1000; ms++) {
      add();
      group.runMs(1);
    }
    group.runMs(1000);
  }

  private void add() {
    long addedMs = group.millis();
    entries.add(
        entry -> entry.writeByte(1),
        _ -> true,
        result -> {
          assertThat(result).isInstanceOf(Result.Ok.class);
          waitsMs.add(group.millis() - addedMs);
        });
  }
}
