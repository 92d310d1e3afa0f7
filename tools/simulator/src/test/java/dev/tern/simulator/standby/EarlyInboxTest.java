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
import java.util.List;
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
      new EarlyInbox(process.newLoop(), (from, _) -> deliveredFrom.add(from));

  @Test
  void itIsReadOnceEveryGroupIsStoredAndNotAgain() {
    send(0, 1);
    stored(1);
    stored(1);
    assertThat(deliveredFrom).isEmpty();

    stored(0);
    assertThat(deliveredFrom).containsExactly(SENDER);

    send();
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
  void withNoWordOfTheStandbyItIsReadWhenItsSenderSendsItAgain() {
    send(0, 1);
    stored(0);

    send();
    stored(1);

    assertThat(deliveredFrom).containsExactly(SENDER);
  }

  @Test
  void aStandbyGivesNoNoticeOfWhatAPromotionMightLack() {
    SimNetwork internet = new SimNetwork(world, new SimLinks(world));
    internet.bind(process, HOST).listen(Protocol.EARLY, inbox);
    Network standby = internet.bind(process, HOST.withEndpoint(1));
    List<StoredNotice> notices = List.of(new StoredNotice(3, 10, HOST, TICKET));
    send(0);

    for (StandbyHeader unfit :
        List.of(
            header(Role.STANDBY, false, 3, 9),
            header(Role.STANDBY, true, 3, 10),
            header(Role.STANDBY, false, 2, 10),
            header(Role.SPARE, false, 3, 10))) {
      StoredNotices.give(notices, 0, unfit, standby);
    }
    world.runForMs(100);
    assertThat(deliveredFrom).isEmpty();

    StoredNotices.give(notices, 0, header(Role.STANDBY, false, 3, 10), standby);
    world.runForMs(100);
    assertThat(deliveredFrom).containsExactly(SENDER);
  }

  private static StandbyHeader header(Role role, boolean sealed, long term, long through) {
    return new StandbyHeader(role, sealed, term, new LogPoint(through, 1), 0);
  }

  private void send(Integer... groups) {
    receive(SENDER, new EarlyMessage.Sent(TICKET, List.of(groups), new byte[1]));
  }

  private void stored(int group) {
    receive(_ -> false, new EarlyMessage.Stored(TICKET, group));
  }

  private void receive(Peer from, EarlyMessage message) {
    Output out = new Output();
    message.write(out);
    inbox.receive(from, new Input(out.toBytes()));
  }
}
