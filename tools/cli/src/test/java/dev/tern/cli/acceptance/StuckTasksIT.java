package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** An operator's dealings with tasks that cannot go on, on real processes. */
@EnabledOnOs(OS.LINUX)
class StuckTasksIT {
  @Test
  void theyAreListedAndOutliveTheirHostUnlessDropped(@TempDir Path folder) throws IOException {
    Path service = folder.resolve("service");
    try (var rogues = new RogueCluster(StuckTasksIT.class, "--regions 2 --nodes 1")) {
      TestCluster cluster = rogues.cluster();
      HttpEntrance abroad = cluster.http(cluster.local().regions().getLast()).getFirst();
      until("ana", () -> rogues.http().call("Rogue/ana/add"), Reply::served);
      until("cy", () -> abroad.call("Rogue/cy/add"), Reply::served);
      assertThat(abroad.call("Rogue/ed/doze").inDoubt()).isTrue();
      assertThat(rogues.http().call("Rogue/ana/relay", "bo", service.toString()).inDoubt())
          .isTrue();
      assertThat(abroad.call("Rogue/cy/relay", "di", service.toString()).inDoubt()).isTrue();

      String listed = awaitStuck(cluster, 2);
      assertThat(listed).contains("Rogue/ana/relay [\"bo\",", "blocking work keeps failing");
      assertThat(cluster.attempt("status").output()).contains("Stuck tasks in virginia: 1");
      String check = "check --app " + buildWithout("relay", folder);
      assertThat(cluster.attempt(check).output()).contains("Rogue.relay, which is half done");

      String id =
          listed
              .lines()
              .filter(it -> it.contains("Rogue/cy"))
              .findFirst()
              .orElseThrow()
              .substring(0, 16);
      assertThat(cluster.run("tasks drop " + id)).contains("dropped: 1");
      assertThat(cluster.attempt("tasks drop " + id).output()).contains("No unfinished task");

      cluster.local().nodes().forEach(node -> cluster.local().faults().kill(node.name()));
      Files.writeString(service, "up");
      cluster.mend();

      until("the task's end", () -> rogues.count("Rogue/bo"), count -> count == 1);
      awaitStuck(cluster, 0);
      assertThat(rogues.count("Rogue/di")).isZero();
      TestCluster.Outcome admitted = cluster.attempt(check);
      assertThat(admitted.exitCode()).isEqualTo(3);
      assertThat(admitted.output())
          .contains("drops the task Rogue.relay", "A node would admit it", "call Rogue.relay");
      assertThat(cluster.attempt("check --app " + buildWithout("doze", folder)).output())
          .contains("Rogue.doze, which is asleep for Rogue/ed");
    }
  }

  private static Path buildWithout(String task, Path parent) throws IOException {
    Path folder = Files.createDirectory(parent.resolve(task));
    var arguments = new ArrayList<>(List.of("-proc:full", "-d", folder + "/classes"));
    try (var sources = Files.newDirectoryStream(RogueCluster.SOURCES)) {
      for (Path source : sources) {
        String renamed = Files.readString(source).replace(" " + task + "(", " renamed(");
        arguments.add(Files.writeString(folder.resolve(source.getFileName()), renamed).toString());
      }
    }
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, arguments.toArray(String[]::new)))
        .isZero();
    return folder.resolve("classes");
  }

  private static String awaitStuck(TestCluster cluster, int tasks) {
    return until(
            tasks + " stuck tasks",
            () -> cluster.attempt("tasks list"),
            it -> it.exitCode() == 0 && it.output().contains("Stuck tasks: " + tasks))
        .output();
  }
}
