package dev.tern.store.raft.identity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AdoptionRulesTest {
  private static final Address A = at(1);
  private static final Address B = at(2);
  private static final Address C = at(3);
  private static final FixedSettings FIXED = new FixedSettings("here", 1024, 1, false, List.of());
  private static final StoreIdentity OLD = store(1);
  private static final StoreIdentity NEW = store(2);
  private static final NodeIdentity BLANK =
      new NodeIdentity(new DiskIdentity(99, null), FIXED, List.of(), ReplicaSummary.NONE, false);

  @Test
  void aBlankDiskDoesNotFollowTheOnlyNodeThatItCanReachUnlessThatHasPassedTheGuard() {
    assertThat(rules(BLANK, Map.of(B, member(OLD, false))).storeToAdopt()).isEmpty();
    assertThat(rules(BLANK, Map.of(B, member(OLD, false), C, BLANK)).storeToAdopt()).isEmpty();
    assertThat(rules(BLANK, Map.of(B, member(OLD, false), C, member(NEW, false))).storeToAdopt())
        .isEmpty();
    assertThat(rules(BLANK, Map.of(B, member(OLD, false), C, member(NEW, true))).storeToAdopt())
        .contains(NEW);
  }

  @Test
  void aMajorityOfTheFirstGroupIsBelievedThoughItHasNoLeader() {
    assertThat(rules(BLANK, Map.of(B, member(NEW, false), C, member(NEW, false))).storeToAdopt())
        .contains(NEW);
  }

  @Test
  void onlyTheVeryDiskThatAFoundingNamesTakesItOnOneNodesWord() {
    StoreIdentity naming =
        new StoreIdentity(NEW.cluster(), 3, FIXED, List.of(new FoundingDisk(A, 99)), "");
    StoreIdentity namingTheLastDisk =
        new StoreIdentity(NEW.cluster(), 3, FIXED, List.of(new FoundingDisk(A, 98)), "");

    assertThat(rules(BLANK, Map.of(B, member(naming, false))).storeToAdopt()).contains(naming);
    assertThat(rules(BLANK, Map.of(B, member(namingTheLastDisk, false))).storeToAdopt()).isEmpty();
  }

  @Test
  void aDiskGivesWayToMostOfItsGroupButNotToOneStranger() {
    NodeIdentity own = member(OLD, false);

    assertThat(rules(own, Map.of(B, member(NEW, false), C, member(NEW, false))).successor())
        .contains(NEW);
    assertThat(rules(own, Map.of(B, member(NEW, true))).successor()).isEmpty();
  }

  private static AdoptionRules rules(NodeIdentity own, Map<Address, NodeIdentity> neighbours) {
    return new AdoptionRules(A, own, neighbours);
  }

  private static NodeIdentity member(StoreIdentity store, boolean serving) {
    ReplicaSummary replicas = new ReplicaSummary(serving, !serving, List.of(0), List.of(A, B, C));
    return new NodeIdentity(new DiskIdentity(7, store), FIXED, List.of(), replicas, false);
  }

  private static StoreIdentity store(long id) {
    return new StoreIdentity(new ClusterIdentity(5, List.of()), id, FIXED, List.of(), "");
  }

  private static Address at(int port) {
    return new Address("here", "host", port, 1000);
  }
}
