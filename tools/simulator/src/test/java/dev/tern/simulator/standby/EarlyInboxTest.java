package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.core.standby.EarlyInbox;
import dev.tern.core.standby.EarlyMessage;
import dev.tern.core.standby.LogPoint;
import dev.tern.core.standby.StandbyHeader;
import dev.tern.core.standby.StandbyHeader.Role;
import dev.tern.core.standby.StoredNotices;
import dev.tern.core.store.StoredNotice;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimNetwork;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A message waits at its receiver for two groups of its sender's store. */
class EarlyInboxTest {
  private static final long TICKET = 7;
  private static final Address HOST = new Address("abroad", "host", 1, 0);
  private static final Peer SENDER = _ -> true;

  private final World world = new World(1);
  private final SimProcess process = new SimProcess(world, "abroad", "host", SimProcess.Role.NODE);
  private final List<Peer> deliveredFrom = new ArrayList<>();
  private final EarlyInbox inbox =
      new EarlyInbox(process.newLoop(), (from, _) -> deliveredFrom.add(from), (_, _) -> {});

  @Test
  void itIsReadOnceEveryGroupIsStoredAndNotAgain() {
    send(0, 1);
    stored(1);
    stored(1);
    assertThat(deliveredFrom).isEmpty();

    stored(0);
    assertThat(deliveredFrom).containsExactly(SENDER);

    release();
    assertThat(deliveredFrom).hasSize(1);
  }

  @Test
  void theStandbysWordMayComeFirst() {
    stored(0);
    stored(1);

    send(0, 1);

    assertThat(deliveredFrom).containsExactly(SENDER);
  }

  @Test
  void withNoWordOfTheStandbyItIsReadWhenItsSenderReleasesIt() {
    send(0, 1);
    stored(0);

    release();
    stored(1);

    assertThat(deliveredFrom).containsExactly(SENDER);
  }

  /** A second reading of a forwarded call could apply it after the first had been refused. */
  @Test
  void inAnyOrderAndUnderAnyLoadEachIsReadOrReturnedOnceAtMost() {
    int returnedInAll = 0;
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int[] ends = new int[random.nextInt(1, 600)];
      List<Long> returned = new ArrayList<>();
      Peer sender = it -> returned.add(((EarlyMessage.Unread) it).ticket());
      EarlyInbox drawn =
          new EarlyInbox(process.newLoop(), (_, it) -> ends[it.readVarInt()]++, (_, _) -> {});
      boolean sound = random.nextBoolean();
      for (EarlyMessage message : drawTraffic(random, ends.length, sound)) {
        drawn.receive(sender, encoded(message));
        world.runForMs(!sound && random.nextInt(500) == 0 ? 10_000 : 0);
      }
      returned.forEach(ticket -> ends[ticket.intValue()]++);
      returnedInAll += returned.size();

      assertThat(IntStream.of(ends))
          .as("seed %d", seed)
          .allMatch(times -> times == 1 || (times == 0 && !sound));
    }
    assertThat(returnedInAll).isPositive();
  }

  /** On a sound connection no release overtakes its message. */
  private static List<EarlyMessage> drawTraffic(SplittableRandom random, int count, boolean sound) {
    List<EarlyMessage> traffic = new ArrayList<>();
    for (int ticket = 0; ticket < count; ticket++) {
      byte[] envelope =
          new Output().writeVarLong(ticket).writeRaw(new byte[random.nextInt(16_000)]).toBytes();
      int sentAt = random.nextInt(traffic.size() + 1);
      traffic.add(sentAt, new EarlyMessage.Sent(ticket, List.of(0), envelope));
      traffic.add(
          random.nextInt(sound ? sentAt + 1 : 0, traffic.size() + 1),
          new EarlyMessage.Released(ticket));
      if (random.nextBoolean()) {
        traffic.add(random.nextInt(traffic.size() + 1), new EarlyMessage.Stored(ticket, 0));
      }
    }
    if (random.nextBoolean()) {
      traffic.sort(Comparator.comparing(it -> it instanceof EarlyMessage.Released));
    }
    return traffic;
  }

  @Test
  void aStandbyGivesNoNoticeOfWhatAPromotionMightLack() {
    SimNetwork internet = new SimNetwork(world, new SimLinks(world));
    internet.bind(process, HOST).listen(Protocol.EARLY, inbox);
    Network standby = internet.bind(process, HOST.withEndpoint(1));
    StoredNotice notice = new StoredNotice(3, 10, HOST, TICKET);
    send(0);

    for (StandbyHeader unfit :
        List.of(
            header(Role.STANDBY, false, 3, 9),
            header(Role.STANDBY, true, 3, 10),
            header(Role.STANDBY, false, 2, 10),
            header(Role.SPARE, false, 3, 10))) {
      StoredNotices.give(notice, 0, unfit, standby);
    }
    world.runForMs(100);
    assertThat(deliveredFrom).isEmpty();

    StoredNotices.give(notice, 0, header(Role.STANDBY, false, 3, 10), standby);
    world.runForMs(100);
    assertThat(deliveredFrom).containsExactly(SENDER);
  }

  private static StandbyHeader header(Role role, boolean sealed, long term, long through) {
    return new StandbyHeader(role, sealed, term, new LogPoint(through, 1), 0);
  }

  private void send(Integer... groups) {
    receive(SENDER, new EarlyMessage.Sent(TICKET, List.of(groups), new byte[1]));
  }

  private void release() {
    receive(SENDER, new EarlyMessage.Released(TICKET));
  }

  private void stored(int group) {
    receive(_ -> false, new EarlyMessage.Stored(TICKET, group));
  }

  private void receive(Peer from, EarlyMessage message) {
    inbox.receive(from, encoded(message));
  }

  private static Input encoded(EarlyMessage message) {
    Output out = new Output();
    message.write(out);
    return new Input(out.toBytes());
  }
}
