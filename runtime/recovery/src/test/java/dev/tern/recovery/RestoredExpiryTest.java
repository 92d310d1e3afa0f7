package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.market.ArchiveType;
import dev.tern.testkit.market.MayflyRef;
import dev.tern.testkit.market.MayflyType;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three builds have a term, none, and the term again. One actor sleeps through the last two. */
final class RestoredExpiryTest {
  private static final long TERM_MS = 120_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itStillHasNoTermAfterARestore(boolean ofStoppedDisks, @TempDir Path parent) {
    Drill old = new Drill(1, "tern", 0, "east");
    deploy(old, TERM_MS);
    old.call("east", MayflyRef.Requests.touch("asleep"));
    deploy(old, 0);
    deploy(old, TERM_MS);
    old.call("east", MayflyRef.Requests.touch("awake"));
    BackupFolder backup = new BackupFolder(parent.resolve("backup"));
    if (ofStoppedDisks) {
      StoppedBackup.take(old.region("east").store().asStopped(), "tern", Instant.EPOCH, backup);
    } else {
      old.backUp(backup.path());
    }

    Drill next = new Drill(2, "tern-2", 1, "east");
    deploy(next, TERM_MS);
    next.giveUp("east");
    next.restore("east", backup);
    next.world.runForMs(2 * TERM_MS);

    assertThat(next.call("east", MayflyRef.Requests.books("asleep")).getLast())
        .isInstanceOf(Answer.Confirmed.class);
    assertThat(next.cluster.count(HostStats.Event.ACTOR_DELETED)).isOne();
  }

  /** A stated limit: a restore goes back to its backup, and knows no build that came later. */
  @Test
  void butNotIfTheBuildWithoutATermCameAfterTheBackup(@TempDir Path folder) {
    Drill old = new Drill(1, "tern", 0, "east");
    deploy(old, TERM_MS);
    old.call("east", MayflyRef.Requests.touch("asleep"));
    BackupFolder backup = old.backUp(folder);
    deploy(old, 0);
    deploy(old, TERM_MS);
    old.world.runForMs(2 * TERM_MS);
    assertThat(old.cluster.count(HostStats.Event.ACTOR_DELETED)).as("with no restore").isZero();

    Drill next = new Drill(2, "tern-2", 1, "east");
    deploy(next, TERM_MS);
    next.restore("east", backup);
    next.world.runForMs(2 * TERM_MS);

    assertThat(next.cluster.count(HostStats.Event.ACTOR_DELETED)).isOne();
  }

  private static void deploy(Drill drill, long termMs) {
    InvocationHandler build =
        (self, method, arguments) ->
            switch (method.getName()) {
              case "expiryMs" -> termMs;
              case "with" -> self;
              default -> method.invoke(MayflyType.INSTANCE, arguments);
            };
    var mayfly =
        (ActorType<?>)
            Proxy.newProxyInstance(
                ActorType.class.getClassLoader(), new Class<?>[] {ActorType.class}, build);
    drill.cluster.deployUnchecked(new Catalog(List.of(mayfly, ArchiveType.INSTANCE)));
    drill.cluster.nodes().forEach(SimNode::crash);
    drill.cluster.nodes().forEach(SimNode::start);
    drill.world.runForMs(10_000);
  }
}
