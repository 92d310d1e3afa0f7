package dev.tern.store.raft.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.config.StoreSettings.Node;
import dev.tern.store.raft.wire.GuestId;
import dev.tern.store.raft.wire.GuestSpace;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GuestFoundersTest {
  private static final GuestId GUEST = new GuestId(1, 1, 2);
  private static final List<Address> FIRST_GROUP = List.of(node(5), node(3), node(4));

  @Test
  void twelveGroupsBeginEvenlyOnTwelveNodesAndEachInThreeZones() {
    List<List<Address>> groups = InitialMembers.members(holder(_ -> true).of(GUEST, 12), 12);

    assertThat(groups.stream().flatMap(List::stream).collect(groupingBy(it -> it, counting())))
        .hasSize(12)
        .allSatisfy((_, replicas) -> assertThat(replicas).isEqualTo(3));
    assertThat(groups)
        .allSatisfy(
            members -> assertThat(members.stream().map(it -> it.port() % 3).distinct()).hasSize(3));
  }

  @Test
  void groupZeroComesFirstWhateverElseIsKnownAndNoOtherNodeThatLacksRoom() {
    assertThat(holder(it -> it >= 10).of(GUEST, 12))
        .extracting(Node::address)
        .startsWith(node(3), node(4), node(5))
        .containsOnly(node(3), node(4), node(5), node(10), node(11));
  }

  @Test
  void smallGuestsOfTwoRegionsTakeDifferentNodes() {
    List<Node> one = holder(_ -> true).of(GUEST, 2);
    List<Node> other = holder(_ -> true).of(new GuestId(2, 1, 2), 2);

    assertThat(one.subList(3, one.size()))
        .extracting(Node::zone)
        .containsOnly("0", "1", "2")
        .hasSize(3);
    assertThat(other.subList(3, other.size()))
        .extracting(Node::address)
        .doesNotContainAnyElementsOf(one.stream().map(Node::address).toList());
  }

  @Test
  void onlyAGuestOfSeveralGroupsWaitsToHearOfTheOtherNodes() {
    GuestFounders early = new GuestFounders(FIRST_GROUP, List.of());

    assertThat(early.of(GUEST, 2)).isEmpty();
    assertThat(early.of(GUEST, 1)).hasSize(3).isEqualTo(holder(_ -> true).of(GUEST, 1));
  }

  private static GuestFounders holder(IntPredicate hasRoom) {
    return new GuestFounders(
        FIRST_GROUP,
        IntStream.range(0, 12)
            .mapToObj(it -> new GuestSpace(node(it), String.valueOf(it % 3), hasRoom.test(it)))
            .toList());
  }

  private static Address node(int number) {
    return new Address("virginia", "host", 7200 + number, StoreSettings.ENDPOINT);
  }
}
