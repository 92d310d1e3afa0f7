package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.TenantRef.Requests;
import dev.tern.testkit.probe.TenantType;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore runs an update again, which pays after 20 s, by a reminder or by a deletion. */
final class RepeatedUpdatesTest {
  private final Drill drill = new Drill(1, "tern", 0, "west", "east", "south");

  @TempDir Path folder;

  RepeatedUpdatesTest() {
    drill.cluster.deployUnchecked(new Catalog(List.of(TenantType.INSTANCE)));
    drill.cluster.nodes().forEach(SimNode::crash);
    drill.cluster.nodes().forEach(SimNode::start);
    drill.world.runForMs(10_000);
    confirm("west", Requests.moveIn("payee", "").withMoveHere());
    confirm("south", Requests.moveIn("payer", "").withMoveHere());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartOfATradeDoesNotPayAgain(boolean byDeletion) {
    BackupFolder backup = drill.backUp(folder.resolve("backup"));
    confirm("south", Requests.sign("payer", "payee", byDeletion));

    payOnceThroughARestoreOf(backup);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesTheEndOfAPresence(boolean byDeletion) {
    Request query = byDeletion ? Requests.own("payer", "payee") : Requests.rent("payer", "payee");
    Runnable stop = drill.client("west").caller().watch(query, _ -> {});
    drill.world.runForMs(1000);
    BackupFolder backup = drill.backUp(folder.resolve("backup"));
    stop.run();

    payOnceThroughARestoreOf(backup);
  }

  @Test
  void aReminderThatCannotHaveFiredYetDoesSoAsUsual() {
    BackupFolder backup = drill.backUp(folder.resolve("backup"));
    confirm("south", Requests.signForAMinute("payer", "payee"));

    loseTheSouthAndRestore(backup);
    drill.world.runForMs(30_000);

    assertThat(payments()).isOne();
  }

  private void payOnceThroughARestoreOf(BackupFolder backup) {
    drill.world.runForMs(35_000);
    assertThat(payments()).as("before the loss").isOne();
    loseTheSouthAndRestore(backup);
    assertThat(payments()).as("after the restore").isOne();
  }

  private void loseTheSouthAndRestore(BackupFolder backup) {
    new Merchants(drill, "west").lose("south");
    drill.restore("west", backup);
    drill.world.runForMs(35_000);
  }

  private int payments() {
    return TenantType.PAYMENTS.decode(
        requireNonNull(confirm("west", Requests.payments("payee")).result()));
  }

  private Answer.Confirmed confirm(String region, Request request) {
    return (Answer.Confirmed) drill.call(region, request).getLast();
  }
}
