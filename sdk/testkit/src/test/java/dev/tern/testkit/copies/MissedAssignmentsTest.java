package dev.tern.testkit.copies;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.call.CallMessage;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.port.Protocol;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 3, at hosts that have no store and have not heard all that their region decided. */
final class MissedAssignmentsTest {
  private static final List<String> KEYS =
      IntStream.range(0, 60).mapToObj(i -> "warm-" + i).toList();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aShardThatLeftAndCameBackUnseenIsNotServedFromItsOldEpoch(long seed) {
    TickerCluster it = warm(seed, 3);
    // While a successor asked the far region for its marks, the host would lose its lease.
    it.cut((from, to) -> !from.region().equals(to.region()));
    it.world.runForMs(5000);
    SimNode host = followers(it).getFirst();
    SimNode successor = followers(it).getLast();
    List<String> keys = keysOf(it, host);
    long seen = host.status().assignment();

    SimLinks.Cut noStore = cutFromStore(it, host.process());
    SimLinks.Cut deaf = it.cut((_, to) -> to == host.process());
    SimLinks.Cut mute = it.cut((from, _) -> from == host.process());
    assertThat(it.world.runUntil(() -> successor.status().assignment() > seen, 1000)).isTrue();
    it.world.runForMs(20);
    List<List<Answer>> news =
        keys.stream().map(key -> it.submit(TickerRef.Requests.publish(key, 2))).toList();
    // The host must be back on the roll by the time that its successor is found dead.
    it.cluster.links().remove(mute);
    it.world.runForMs(200);
    assertThat(news).allMatch(answers -> answers.getFirst() instanceof Answer.Tentative);
    successor.crash();
    it.world.runForMs(400);
    assertThat(host.status().assignment()).isEqualTo(seen);
    it.cluster.links().remove(deaf);
    it.world.runForMs(600);
    List<String> back = keys.stream().filter(keysOf(it, host)::contains).toList();

    assertThat(back).isNotEmpty();
    assertThat(headlines(it, it.client, back)).hasOnlyElementsOfType(Answer.Refused.class);
    it.cluster.links().remove(noStore);
    it.world.runForMs(3000);
    assertThat(headlines(it, it.client, back)).extracting(TickerCluster::valueOf).containsOnly(2L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void shardsThatNeverMovedAreServedThoughAssignmentsWereMissed(long seed) {
    TickerCluster it = warm(seed, 5);
    SimNode host = followers(it).getFirst();
    List<String> keys = keysOf(it, host);
    long seen = host.status().assignment();

    SimLinks.Cut deaf = it.cut((_, to) -> to == host.process());
    followers(it)
        .subList(2, 4)
        .forEach(
            node -> {
              node.crash();
              it.world.runForMs(500);
            });
    assertThat(host.status().assignment()).isEqualTo(seen);
    it.cutOff(it.near.store().process());
    it.cluster.links().remove(deaf);
    it.world.runForMs(900);

    assertThat(host.status().assignment()).isGreaterThan(seen + 1);
    assertThat(keys).isNotEmpty().isSubsetOf(keysOf(it, host));
    assertThat(headlines(it, it.client, keys))
        .noneMatch(Answer.Refused.class::isInstance)
        .extracting(TickerCluster::valueOf)
        .containsOnly(1L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theHalfOfARegionThatHasNoStoreShowsNoView(long seed) {
    TickerCluster it = warm(seed, 4);
    SimClient stranded = it.near.connect(CallerSettings.defaults());
    it.world.runForMs(1000);
    List<SimNode> half = followers(it).subList(0, 2);
    List<String> keys = half.stream().flatMap(node -> keysOf(it, node).stream()).toList();
    Set<SimProcess> island = half.stream().map(SimNode::process).collect(Collectors.toSet());
    island.add(stranded.process());

    it.cut((from, to) -> island.contains(from) != island.contains(to));
    it.world.runForMs(3000);
    keys.forEach(key -> it.submit(TickerRef.Requests.publish(key, 2)));
    it.world.runForMs(1000);

    assertThat(headlines(it, it.client, keys)).extracting(TickerCluster::valueOf).containsOnly(2L);
    assertThat(headlines(it, stranded, keys)).hasOnlyElementsOfType(Answer.Refused.class);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aHostThatIsLettingGoOfAShardAcceptsNothingThatItCannotStore(long seed) {
    TickerCluster it = warm(seed, 3);
    SimNode host = followers(it).getFirst();
    String key = keysOf(it, host).getFirst();
    long seen = host.status().assignment();
    List<Answer> given = new ArrayList<>();
    it.cluster
        .internet()
        .onSend(
            (from, message) -> {
              if (from == host.process() && message instanceof CallMessage.Reply reply) {
                given.add(reply.answer());
              }
            });
    it.cluster.internet().loseAll(Protocol.MIRROR);
    cutFromStore(it, host.process());
    it.world.runForMs(10);

    List<Answer> update = it.submit(TickerRef.Requests.publish(key, 2).withIdempotencyKey("news"));
    it.world.runForMs(300);
    host.stop();
    assertThat(it.world.runUntil(() -> host.status().assignment() > seen, 300)).isTrue();
    assertThat(update).isEmpty();
    it.world.runForMs(2500);

    assertThat(given).noneMatch(Answer.Tentative.class::isInstance);
    assertThat(it.latest(TickerRef.Requests.headline(key))).isEqualTo(2);
  }

  private static TickerCluster warm(long seed, int nodes) {
    TickerCluster it = new TickerCluster(seed, nodes);
    it.cluster.links().loseBehindCuts();
    KEYS.forEach(key -> it.submit(TickerRef.Requests.publish(key, 1)));
    it.world.runForMs(5000);
    return it;
  }

  private static List<SimNode> followers(TickerCluster it) {
    String coordinator = it.near.nodes().getFirst().status().coordinator().host();
    return it.near.nodes().stream().filter(node -> !node.name().equals(coordinator)).toList();
  }

  private static List<String> keysOf(TickerCluster it, SimNode node) {
    return KEYS.stream()
        .filter(key -> it.ownerOf(ActorId.of(TickerType.INSTANCE.id(), key)).equals(node.name()))
        .toList();
  }

  private static SimLinks.Cut cutFromStore(TickerCluster it, SimProcess host) {
    SimProcess store = it.near.store().process();
    return it.cut((from, to) -> (from == store && to == host) || (to == store && from == host));
  }

  private static List<Answer> headlines(TickerCluster it, SimClient by, List<String> keys) {
    List<Answer> answers = new ArrayList<>();
    keys.forEach(key -> by.caller().call(TickerRef.Requests.headline(key), answers::add));
    assertThat(it.world.runUntil(() -> answers.size() >= keys.size(), 2500)).isTrue();
    return answers;
  }
}
