package dev.tern.store.raft.identity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AdoptionRulesTest {
  private static final FixedSettings FIXED = new FixedSettings("eu", 1024, 1, false, List.of());
  private static final Address A = new Address("eu", "a", 1, 1000);
  private static final Address B = new Address("eu", "b", 1, 1000);
  private static final Address C = new Address("eu", "c", 1, 1000);

  @Test
  void oneForeignDiskDoesNotTurnAwayTwoThatAgreeWhateverMembersTheyRemember() {
    Map<Address, NodeIdentity> neighbours = Map.of(B, of(1, List.of(B)), C, of(2, List.of(B)));

    assertThat(new AdoptionRules(A, of(2, List.of(B)), neighbours).successor()).isEmpty();
  }

  @Test
  void twoThatAgreeTurnAwayOneForeignDisk() {
    List<Address> all = List.of(A, B, C);
    Map<Address, NodeIdentity> neighbours = Map.of(B, of(2, all), C, of(2, all));

    assertThat(new AdoptionRules(A, of(1, all), neighbours).successor()).isPresent();
  }

  @Test
  void twoThatCountOnThisNodeTurnAwayADiskWhoseOwnMembersAreElsewhere() {
    List<Address> all = List.of(A, B, C);
    NodeIdentity own =
        of(1, List.of(A, new Address("eu", "d", 1, 1000), new Address("eu", "e", 1, 1000)));

    assertThat(new AdoptionRules(A, own, Map.of(B, of(2, all), C, of(2, all))).successor())
        .isPresent();
    assertThat(new AdoptionRules(A, own, Map.of(B, of(2, all))).successor()).isEmpty();
  }

  private static NodeIdentity of(long store, List<Address> members) {
    ClusterIdentity cluster = new ClusterIdentity(1, List.of());
    return new NodeIdentity(
        new DiskIdentity(0, new StoreIdentity(cluster, store, FIXED, List.of(), "")),
        FIXED,
        List.of(),
        new ReplicaSummary(false, true, List.of(0), members, List.of(), List.of(), List.of()),
        false);
  }
}
