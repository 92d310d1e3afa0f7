package dev.tern.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.cli.Main;
import dev.tern.cli.acceptance.Reply.Status;
import dev.tern.local.ClusterSpec;
import dev.tern.local.LocalClusterException;
import dev.tern.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Builds that rename and retype what is stored, first carelessly and then by each way out. */
class SchemaChangeIT {
  private static final String FIRST =
      """
      package bank;
      import dev.tern.api.*;
      @Actor(Instances.SINGLE) public class Saver {
        enum Tier { PLAIN, SILVER }
        private int gold = 100;
        private Tier tier = Tier.PLAIN;
        private String motto = "save";
        @Update public void win(UpdateContext context) {
          gold = 10_000;
          tier = Tier.SILVER;
          context.remind("rent", java.time.Duration.ZERO, SaverRef.self().payRent());
        }
        /** The reminder keeps coming until it is due. */
        @Update public void payRent(UpdateContext context) {
          if (due) gold -= 1;
          else context.remind("rent", java.time.Duration.ofSeconds(1), SaverRef.self().payRent());
        }
        private boolean due;
        @Update public void endMonth() { due = true; }
        @Query public long balance() { return gold; }
        @Query public java.util.List<Tier> tiers() { return java.util.List.of(tier); }
      }
      """;
  private static final String CAREFUL =
      FIRST
          .replace("gold", "coins")
          .replace("private int coins", "@RenamedFrom(\"gold\") private long coins")
          .replace("payRent", "charge")
          .replace(
              "@Update public void charge", "@RenamedFrom(\"payRent\") @Update public void charge")
          .replace("SILVER", "NOBLE")
          .replace("NOBLE }", "@RenamedFrom(\"SILVER\") NOBLE }")
          .replace("private String motto = \"save\";", "")
          .replace("@Actor", "@Dropped(discarded = \"motto\") @Actor");
  private static final List<String> SAVERS = Patience.keys("Saver/s", 12);

  @TempDir Path folder;

  @Test
  void aCarelessBuildIsRefusedAndACarefulOneKeepsTheGold() throws IOException {
    Path first = compile(FIRST);
    Path renamed = compile(FIRST.replace("gold", "coins"));
    Map<Path, String> careless =
        Map.of(
            renamed,
            "@RenamedFrom(\"gold\")",
            compile(FIRST.replace("int gold", "double gold").replace("return gold", "return 0")),
            "Saver.gold is stored as int, and this build reads it as double",
            compile(FIRST.replace("payRent", "charge")),
            "@RenamedFrom(\"payRent\")");
    try (TestCluster cluster = new TestCluster(SchemaChangeIT.class)) {
      cluster.run(
          "up --regions 1 --nodes 3 --loops 1 --heap-mib 256 --app %s --base-port %d"
              .formatted(first, ClusterSpec.freeBasePort()));
      HttpEntrance http = cluster.http("virginia").getLast();
      SAVERS.forEach(
          it -> assertThat(http.query(it + "/win").status()).isEqualTo(Status.CONFIRMED));
      List<Long> pids = pids(cluster);

      careless.forEach(
          (build, advice) -> {
            TestCluster.Outcome refused = cluster.attempt("upgrade --app " + build);
            assertThat(refused.exitCode()).isEqualTo(1);
            assertThat(refused.output()).contains(advice);
            assertThat(check(build, "--url", http.node().http())).isEqualTo(1);
            assertThat(check(build, "--after", first)).isEqualTo(1);
          });
      assertThat(pids(cluster)).isEqualTo(pids);

      // A node that is given the build behind the command's back, on an empty disk.
      cluster.local().rollout().stage(List.of(renamed));
      cluster.run("fault wipe virginia-1");
      assertThatThrownBy(
              () -> {
                cluster.local().start("virginia-1");
                cluster.local().awaitReady("virginia-1");
              })
          .isInstanceOf(LocalClusterException.class)
          .hasMessageContaining("The node cannot run")
          .hasMessageContaining("Saver.gold");
      // And one that drops a value, which it counts through the other two.
      cluster.local().rollout().stage(List.of(compile(CAREFUL.replace("discarded = ", ""))));
      assertThatThrownBy(
              () -> {
                cluster.local().start("virginia-1");
                cluster.local().awaitReady("virginia-1");
              })
          .hasMessageContaining("Saver.motto, which 12 actors still hold");
      cluster.local().rollout().stage(List.of(first));
      cluster.local().start("virginia-1");
      cluster.local().awaitServing();
      awaitBalances(http, 10_000);

      Path careful = compile(CAREFUL);
      TestCluster.Outcome renames = cluster.attempt("check --app " + careful);
      assertThat(renames.exitCode()).isEqualTo(3);
      assertThat(renames.output())
          .contains("A node would admit it", "old clients that do not know Tier.NOBLE");
      cluster.run("upgrade --node virginia-1 --app " + careful);
      awaitBalances(http, 10_000);
      cluster.run("upgrade --node virginia-2 --node virginia-3 --app " + careful);
      awaitBalances(http, 10_000);
      SAVERS.forEach(
          it -> assertThat(http.query(it + "/tiers").entries()).containsExactly("NOBLE"));
      SAVERS.forEach(it -> http.query(it + "/endMonth"));
      Patience.until(
          "the reminders to take the rent",
          () -> SAVERS.stream().map(it -> http.query(it + "/balance").length()).toList(),
          balances -> balances.stream().allMatch(it -> it == 9999));
      assertThat(cluster.attempt("upgrade --app " + first).output()).contains("stored as long");
    }
  }

  @Test
  void anOldFieldIsDroppedOnlyOnceEveryActorIsMigrated() throws IOException {
    String rich = FIRST.replace("gold", "cents");
    String migration = "@MigratedFrom(\"gold\") static int cents(int gold) { return 100 * gold; } ";
    Path migrating = compile(rich.replace("private int", migration + "private int"));
    Path done = compile(rich.replace("@Actor(", "@Dropped(\"gold\") @Actor("));
    try (TestCluster cluster = new TestCluster(SchemaChangeIT.class)) {
      cluster.run(
          "up --regions 1 --nodes 1 --loops 1 --heap-mib 256 --app %s --base-port %d"
              .formatted(compile(FIRST), ClusterSpec.freeBasePort()));
      HttpEntrance http = cluster.http("virginia").getLast();
      SAVERS.forEach(it -> Patience.until(it, () -> http.query(it + "/endMonth"), Reply::served));
      cluster.run("upgrade --app " + migrating);

      assertThat(cluster.attempt("check --app " + done).output())
          .contains("Saver.gold, which 12 actors still need");
      assertThat(cluster.attempt("upgrade --app " + done).exitCode()).isOne();
      assertThat(cluster.attempt("migrate --dry-run Saver").exitCode()).isEqualTo(3);
      Patience.until(
          "none to be left", () -> cluster.attempt("migrate Saver"), it -> it.exitCode() == 0);

      cluster.run("upgrade --app " + done);
      awaitBalances(http, 10_000);
    }
  }

  @Test
  void aFieldIsDroppedOnlyOnceNoActorHoldsAValue() throws IOException {
    String clearing = "@Update public void clear() { motto = null; } private boolean due;";
    String source = FIRST.replace("private boolean due;", clearing);
    Path dropping =
        compile(
            source
                .replace("private String motto = \"save\";", "")
                .replace("motto = null;", "")
                .replace("@Actor(", "@Dropped(\"motto\") @Actor("));
    try (TestCluster cluster = new TestCluster(SchemaChangeIT.class)) {
      cluster.run(
          "up --regions 1 --nodes 1 --loops 1 --heap-mib 256 --app %s --base-port %d"
              .formatted(compile(source), ClusterSpec.freeBasePort()));
      HttpEntrance http = cluster.http("virginia").getLast();
      SAVERS.forEach(it -> Patience.until(it, () -> http.query(it + "/endMonth"), Reply::served));
      List<Long> pids = pids(cluster);

      assertThat(check(dropping, "--url", http.node().http())).isOne();
      assertThat(cluster.attempt("upgrade --app " + dropping).output())
          .contains("Saver.motto, which 12 actors still hold");
      assertThat(pids(cluster)).isEqualTo(pids);

      SAVERS.forEach(it -> Patience.until(it, () -> http.query(it + "/clear"), Reply::served));
      assertThat(check(dropping, "--url", http.node().http())).isZero();
      cluster.run("upgrade --app " + dropping);
      awaitBalances(http, 100);
    }
  }

  @Test
  void aDropThatWouldWaitForARolloutStopsNoNode() throws IOException {
    Path first = compile(FIRST);
    try (TestCluster cluster = new TestCluster(SchemaChangeIT.class)) {
      cluster.run(
          "up --regions 1 --nodes 1 --loops 1 --heap-mib 256 --app %s --base-port %d"
              .formatted(first, ClusterSpec.freeBasePort()));
      cluster.run("upgrade --app " + compile(FIRST.replace("10_000", "20_000")));
      TestCluster.Outcome admitted = cluster.attempt("check --app " + compile(CAREFUL));
      assertThat(admitted.exitCode()).isEqualTo(3);
      assertThat(admitted.output()).contains("A node would admit it");
      cluster.run("upgrade --app " + first);
      List<Long> pids = pids(cluster);

      TestCluster.Outcome refused = cluster.attempt("upgrade --app " + compile(CAREFUL));

      assertThat(refused.exitCode()).isOne();
      assertThat(refused.output()).contains("not yet known of virginia");
      assertThat(pids(cluster)).isEqualTo(pids);
    }
  }

  /** A refusal is waited out, but the first confirmed balance must be right. */
  private static void awaitBalances(HttpEntrance http, int gold) {
    for (String saver : SAVERS) {
      Reply reply = Patience.until(saver, () -> http.query(saver + "/balance"), Reply::served);
      assertThat(reply.length()).as(saver).isEqualTo(gold);
    }
  }

  private static List<Long> pids(TestCluster cluster) {
    return cluster.local().nodes().stream().map(LocalNode::pid).toList();
  }

  private static int check(Path build, String option, Object against) {
    return Main.commandLine().execute("check", "--app", build.toString(), option, "" + against);
  }

  private Path compile(String source) throws IOException {
    Path classes = Files.createTempDirectory(folder, "build");
    Path file = Files.writeString(folder.resolve("Saver.java"), source);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:full", "-d", classes.toString(), file.toString()))
        .isZero();
    return classes;
  }
}
