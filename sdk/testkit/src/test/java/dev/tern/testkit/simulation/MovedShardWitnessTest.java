package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.store.GroupLayout;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimStore;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard moves to a group that has a replica on the only witness of its last one (F1). */
final class MovedShardWitnessTest {
  private final WitnessedRegion it = new WitnessedRegion(5, 1, keyOfTheSecondGroup());
  private final List<SimNode> others = it.others();
  private final SimStore store = it.only.store();

  private static String keyOfTheSecondGroup() {
    GroupLayout grown = new GroupLayout(1, 2);
    return Stream.iterate("k", key -> key + "k")
        .filter(key -> grown.groupOf(ActorId.of(SingleProbeType.INSTANCE.id(), key).shard()) == 1)
        .findFirst()
        .orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLossOfTheCommitThatFollowedItIsNoticed(boolean sentAhead) {
    store.putGroupsOn(
        (group, node) ->
            others.subList(group, group + 3).stream().map(SimNode::name).anyMatch(node::equals));
    it.world.runForMs(200);
    store.found(2);
    store.open(2);
    store.move(0, Limits.SHARDS);
    SimStore.Copy old = store.copy();

    assertThat(it.answer(sentAhead ? it.append(2) : it.appendLarge(2)))
        .isInstanceOf(Answer.Confirmed.class);
    it.restart(others.subList(1, 4));

    it.assertStopsOn(old);
  }

  /** All sixteen groups have the five witnesses of the first, of which three may be replicas. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aGrownStoreHasAWitnessForEveryGroup(int firstReplica) {
    WitnessedRegion grown = new WitnessedRegion(9, 1, it.key);
    grown.only.store().found(GroupLayout.MOST_GROUPS);
    grown.only.store().open(GroupLayout.MOST_GROUPS);
    grown.only.store().move(0, Limits.SHARDS);
    List<SimNode> replicas =
        grown.putStoreOn(grown.others().subList(firstReplica, firstReplica + 3));
    assertThat(grown.answer(grown.append(2))).isInstanceOf(Answer.Confirmed.class);
    grown.world.runForMs(2000);
    SimStore.Copy old = grown.only.store().copy();

    assertThat(grown.answer(grown.appendLarge(3))).isInstanceOf(Answer.Confirmed.class);
    grown.restart(replicas);

    grown.assertStopsOn(old);
  }
}
