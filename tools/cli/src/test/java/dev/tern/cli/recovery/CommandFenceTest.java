package dev.tern.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.core.port.Address;
import dev.tern.recovery.RecoveryFailed;
import dev.tern.server.config.FenceConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class CommandFenceTest {
  private static final Path EXAMPLE = Path.of("../../deploy/fence/ec2.sh").toAbsolutePath();
  private static final Duration AMPLE = Duration.ofMinutes(1);

  @TempDir Path folder;

  @Test
  void theNamesArriveAsTwoArgumentsWhateverTheyHold() throws IOException {
    Path program = script("power off", "printf '%s|' \"$@\" >\"${0%/*}/seen\"");

    powerOff(program, AMPLE, "a b; $(echo c)");

    assertThat(folder.resolve("seen")).hasContent("game|a b; $(echo c)|");
  }

  @Test
  void aNodeIsFencedByItsOwnProgramAndNeverByTheRegions() throws IOException {
    Path program = script("cut", "printf '%s|' \"$@\" >\"${0%/*}/seen\"");
    Address node = new Address("oregon", "10.2.0.3", 7100, 0);

    CommandFence ofRegions = new CommandFence("game", new FenceConfig(program, null, AMPLE));
    assertThatThrownBy(() -> ofRegions.cutPower(node)).hasMessageContaining("fence.node_command");
    assertThat(folder.resolve("seen")).doesNotExist();

    new CommandFence("game", new FenceConfig(null, program, AMPLE)).cutPower(node);
    assertThat(folder.resolve("seen")).hasContent("game|10.2.0.3|7100|");
  }

  @Test
  void onlyAProgramThatExitsWithZeroInTimeHasFenced() throws IOException {
    assertNotFenced(null, AMPLE, "no fence.command");
    assertNotFenced(folder.resolve("absent"), AMPLE, "cannot be run");
    assertNotFenced(script("fails", "exit 3"), AMPLE, "exited with 3");
    assertNotFenced(script("hangs", "exec sleep 600"), Duration.ofSeconds(1), "fence.limit_s");
  }

  @Test
  @Timeout(60)
  void aProgramThatIsNoLongerWantedIsEnded() throws IOException, InterruptedException {
    Path program = script("slow", "cd \"${0%/*}\"; echo $$ >new; mv new pid; exec sleep 100");
    Path pid = folder.resolve("pid");
    var off =
        new CommandFence("game", new FenceConfig(program, null, AMPLE.multipliedBy(2)))
            .powerOff("oregon");
    while (Files.notExists(pid)) {
      Thread.sleep(10);
    }
    ProcessHandle running =
        ProcessHandle.of(Long.parseLong(Files.readString(pid).strip())).orElseThrow();

    off.cancel(false);

    assertThat(running.onExit()).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void theExampleStopsWhatRunsAndFailsUnlessItKnowsThatAllHaveStopped() throws IOException {
    powerOff(example("i-1 i-2", "i-2", 0), AMPLE, "oregon");
    assertThat(folder.resolve("asked"))
        .content()
        .containsSubsequence(
            "tern-region,Values=oregon",
            "stop-instances --force --no-hibernate --instance-ids i-2",
            "wait instance-stopped --instance-ids i-2");

    powerOff(example("i-1 i-2", "", 1), AMPLE, "oregon");
    assertNotFenced(example("i-1 i-2", "i-2", 255), AMPLE, "exited with 255");
    assertNotFenced(example("", "", 0), AMPLE, "exited with 1");
  }

  @Test
  void aWholeClusterIsFencedByItsNameAlone() throws IOException {
    powerOffAll(script("power off", "printf '%s|' \"$@\" >\"${0%/*}/seen\""));

    assertThat(folder.resolve("seen")).hasContent("game|");
  }

  @Test
  void theExampleThenLooksInEveryPlaceAndForAnyRegion() throws IOException {
    powerOffAll(example("i-1 i-2", "i-1\n\ni-2", 0));
    assertThat(folder.resolve("asked"))
        .content()
        .containsSubsequence(
            "describe-regions", "stopped --instance-ids i-1", "stopped --instance-ids i-2")
        .doesNotContain("tern-region");

    for (int status : List.of(0, 255)) {
      Path failing = example(status == 0 ? "" : "i-1", "i-1", status);
      assertThatThrownBy(() -> powerOffAll(failing))
          .hasMessageContaining("The cluster game is not fenced");
    }
  }

  private static void powerOffAll(Path program) {
    new CommandFence("game", new FenceConfig(program, null, AMPLE)).powerOffAll().join();
  }

  @Test
  void theExampleAlsoStopsAnInstanceThatStartsWhileItWaits() throws IOException {
    powerOff(example("i-1 i-2", "i-2\ni-1", 0), AMPLE, "oregon");

    assertThat(folder.resolve("asked"))
        .content()
        .containsSubsequence(
            "wait instance-stopped --instance-ids i-2", "wait instance-stopped --instance-ids i-1");
  }

  @Test
  void theExampleForANodeFailsUnlessItHasFoundItsMachineAndSeenItStop() throws IOException {
    cutPowerByExample("i-1", 0);
    assertThat(folder.resolve("asked"))
        .content()
        .containsSubsequence(
            "private-ip-address,Values=10.2.0.3",
            "--skip-os-shutdown --no-hibernate --instance-ids i-1",
            "wait instance-stopped --instance-ids i-1");

    assertThatThrownBy(() -> cutPowerByExample("", 0)).hasMessageContaining("is not fenced");
    assertThatThrownBy(() -> cutPowerByExample("i-1", 1)).hasMessageContaining("is not fenced");
  }

  private void cutPowerByExample(String found, int waitStatus) throws IOException {
    Path program = withStandIn(EXAMPLE.resolveSibling("ec2-node.sh"), found, "", waitStatus);
    new CommandFence("game", new FenceConfig(null, program, AMPLE))
        .cutPower(new Address("oregon", "10.2.0.3", 7100, 0));
  }

  /**
   * The example, with a stand-in for the {@code aws} command.
   *
   * @param running a line for each time that it is asked which instances run; then none does
   */
  private Path example(String all, String running, int waitStatus) throws IOException {
    return withStandIn(EXAMPLE, all, running, waitStatus);
  }

  private Path withStandIn(Path example, String all, String running, int waitStatus)
      throws IOException {
    Files.writeString(folder.resolve("running"), running + "\n");
    Files.writeString(folder.resolve("asked"), "");
    script(
        "aws",
        """
        echo "$*" >>"${0%%/*}/asked"
        case "$*" in
          *describe-instances*instance-state-name*)
            sed -n "$(grep -c instance-state-name "${0%%/*}/asked")p" "${0%%/*}/running" ;;
          *describe-instances*) echo %s ;;
          *describe-regions*) echo near-1 far-1 ;;
          *wait*) exit %d ;;
        esac
        """
            .formatted(all, waitStatus));
    return script("example", "PATH=${0%/*}:$PATH exec '" + example + "' \"$@\"");
  }

  private void assertNotFenced(@Nullable Path program, Duration limit, String why) {
    assertThatThrownBy(() -> powerOff(program, limit, "oregon"))
        .cause()
        .isInstanceOf(RecoveryFailed.class)
        .hasMessageContainingAll("oregon is not fenced", why);
  }

  private static void powerOff(@Nullable Path program, Duration limit, String region) {
    new CommandFence("game", new FenceConfig(program, null, limit)).powerOff(region).join();
  }

  private Path script(String name, String text) throws IOException {
    Path file = Files.writeString(folder.resolve(name), "#!/bin/sh\n" + text + "\n");
    return Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }
}
