package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Shape;
import dev.tern.core.schema.Catalog;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.market.Books.Fate;
import dev.tern.testkit.market.Books.Gift;
import dev.tern.testkit.market.MultiTraderType;
import dev.tern.testkit.market.SingleTraderRef;
import dev.tern.testkit.market.SingleTraderType;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup that is restored into a new cluster, which runs another build. */
final class RestoredSchemaTest {
  private final Drill next = new Drill(2, "tern-2", 1, "east");
  private BackupFolder backup;

  @BeforeEach
  void backUpAClusterThatHadTraders(@TempDir Path folder) {
    Drill old = new Drill(1, "tern", 0, "east");
    deploy(old, SingleTraderType.INSTANCE);
    old.confirm("east", SingleProbeRef.Requests.append("ana", 1, 0));
    backup = old.backUp(folder);
  }

  @Test
  void theRestoreIsRefusedBeforeItBeginsUntilTheBuildKeepsWhatTheBackupHolds() {
    deploy(next, MultiTraderType.INSTANCE);

    assertThatThrownBy(() -> next.restore("east", backup))
        .isInstanceOf(RecoveryFailed.class)
        .hasMessageContaining("lacks the actor type SingleTrader");
    assertThat(next.cluster.directory().topology().recovering()).isFalse();

    deploy(next, MultiTraderType.INSTANCE, SingleTraderType.INSTANCE);
    next.restore("east", backup);
    assertThat(next.confirm("east", SingleProbeRef.Requests.append("ana", 2, 0)))
        .containsExactly(1L, 2L);
  }

  @Test
  void underAnEarlierBuildTheNewClusterStillLearnsWhatTheBackupHolds() {
    next.restore("east", backup);

    deploy(next, MultiTraderType.INSTANCE);

    assertThat(next.cluster.nodes()).allMatch(it -> it.refusal().contains("SingleTrader"));
  }

  @Test
  void aBackupFromBeforeAFieldWasDroppedNeedsTheOperatorsWord() {
    deploy(next, withAllFieldsDropped(SingleTraderType.INSTANCE));

    assertThatThrownBy(() -> next.restore("east", backup))
        .isInstanceOf(RecoveryFailed.class)
        .hasMessageContaining("SingleTrader.")
        .hasMessageContaining("--accept-data-loss");
    assertThat(next.cluster.directory().topology().recovering()).isFalse();

    next.acceptsLoss = true;
    assertThat(next.restore("east", backup).restored()).isOne();
  }

  @Test
  void aRefusalOfSeparateBackupsNamesThatFieldToo(@TempDir Path folder) {
    Drill old = new Drill(1, "tern", 0, "east", "west");
    deploy(old, SingleTraderType.INSTANCE);
    old.call(
        "west", SingleTraderRef.Requests.give("ana", new Gift(1, "ana", "bo", 1, Fate.WELCOME)));
    BackupFolder ofEast = old.backUp(folder.resolve("east"), "east");
    BackupFolder ofWest = old.backUp(folder.resolve("west"), "west");
    Drill anew = new Drill(2, "tern-2", 2, "east");
    deploy(anew, withAllFieldsDropped(SingleTraderType.INSTANCE));

    assertThatThrownBy(() -> anew.restore("east", ofEast, ofWest))
        .hasMessageContaining("a letter that passed between them")
        .hasMessageContaining("SingleTrader.");
  }

  @Test
  void aHostMakesTheValuesOfFieldsThatTheBackupLacks(@TempDir Path folder) {
    Drill old = new Drill(1, "tern", 0, "east");
    deploy(old, withNoFields(SingleTraderType.INSTANCE, List.of()));
    deploy(next, SingleTraderType.INSTANCE);

    next.restore("east", old.backUp(folder));

    SchemaHistory history = next.cluster.directory().topology().schemas();
    assertThat(history.addedFields()).isNotEqualTo(history.withoutSecret().addedFields());
    assertThat(history.withValuesOf(List.of(SingleTraderType.INSTANCE))).isEqualTo(history);
  }

  private static ActorType<?> withAllFieldsDropped(ActorType<?> type) {
    return withNoFields(type, type.state().fields().get().stream().map(Field::name).toList());
  }

  private static ActorType<?> withNoFields(ActorType<?> type, List<String> names) {
    Shape.Struct old = type.state();
    Shape.Struct none = new Shape.Struct(old.name(), List::of, names, old.isClass());
    return (ActorType<?>)
        Proxy.newProxyInstance(
            ActorType.class.getClassLoader(),
            new Class<?>[] {ActorType.class},
            (proxy, method, given) ->
                switch (method.getName()) {
                  case "state" -> none;
                  case "with" -> proxy;
                  default -> method.invoke(type, given);
                });
  }

  private static void deploy(Drill drill, ActorType<?>... besideTheProbes) {
    Stream<ActorType<?>> probes = Stream.of(SingleProbeType.INSTANCE, MultiProbeType.INSTANCE);
    drill.cluster.deploy(new Catalog(Stream.concat(probes, Stream.of(besideTheProbes)).toList()));
    drill.cluster.nodes().forEach(SimNode::crash);
    drill.cluster.nodes().forEach(SimNode::start);
    drill.world.runForMs(15_000);
  }
}
