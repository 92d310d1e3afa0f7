package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.sleepMs;
import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.local.ClusterSpec;
import dev.tern.local.FileTrees;
import dev.tern.local.NodeState;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that return with nothing, or with too little, while the others cannot show them more. */
class EmptyDisksIT {
  /** Many times what it takes to found a group, or to elect its leader, and to serve from it. */
  private static final int WATCH_MS = 12_000;

  private TestCluster cluster = new TestCluster(EmptyDisksIT.class);

  @AfterEach
  void destroy() throws IOException {
    cluster.close();
  }

  @Test
  void aSoleFounderThatGrewDoesNotFoundAgainOnAnEmptyDiskOrServeFromAnOldOne(@TempDir Path spare) {
    up("--regions 1 --nodes 1");
    append("virginia-1", "alone");
    Path disk = cluster.local().node("virginia-1").dataDir();
    cluster.run("down");
    FileTrees.copy(disk, spare.resolve("old"));
    cluster.run("up");
    cluster.run("region add-node virginia");
    cluster.run("region add-node virginia");
    for (String node : List.of("virginia-2", "virginia-3")) {
      until(
          node + " to vote",
          () -> get(node, "/v1/status").body(),
          it -> it.split("FOLLOWING|LEADING", -1).length == 3);
    }
    sleepMs(3000);
    append("virginia-2", "grown");

    cluster.run("fault kill virginia-2 virginia-3");
    cluster.run("fault wipe virginia-1");
    cluster.run("fault start virginia-1");
    assertServesNothing("virginia-1");
    assertThat(get("virginia-1", "/readyz").body()).contains("disk is empty");

    cluster.powerOff("virginia-1"); // Or its memory would show the disk to be old.
    FileTrees.delete(disk);
    FileTrees.copy(spare.resolve("old"), disk);
    cluster.run("fault start virginia-1");
    assertServesNothing("virginia-1");
    assertThat(get("virginia-1", "/readyz").body()).contains("may have grown");

    cluster.run("fault start virginia-2 virginia-3");
    assertThat(entries("virginia-1")).containsExactly("alone", "grown");
  }

  @Test
  void anEmptyMajorityWaitsAndTheThirdDiskIsRestoredIntoANewCluster(@TempDir Path spare)
      throws IOException {
    up("--regions 1");
    append("virginia-1", "everywhere");
    sleepMs(1000);
    cluster.run("fault kill virginia-3");
    append("virginia-1", "on two disks");
    cluster.run("fault wipe virginia-1");
    cluster.run("fault wipe virginia-2");
    cluster.run("fault start virginia-1 virginia-2 virginia-3");

    assertServesNothing("virginia-3");
    assertThat(get("virginia-1", "/readyz").body()).contains("tern backup --stopped");
    assertThat(get("virginia-3", "/readyz").body()).contains("tern backup --stopped");
    assertThat(cluster.attempt("status").output()).contains("tern backup --stopped");

    TestCluster.Outcome typed = cluster.attempt("accept-loss virginia-1");
    assertThat(typed.exitCode()).isNotZero();
    assertThat(typed.output()).contains("tern backup --stopped", "tern restore");

    restoreFromTheThirdDisk(spare);
    append("virginia-2", "afterwards");
    assertThat(entries("virginia-3")).containsExactly("everywhere", "afterwards");
  }

  @Test
  void soIsThatOfASurvivorThatNeverStopped(@TempDir Path spare) throws IOException {
    up("--regions 1");
    append("virginia-3", "before");
    sleepMs(1000);
    cluster.run("fault wipe virginia-1");
    cluster.run("fault wipe virginia-2");
    cluster.run("fault start virginia-1 virginia-2");
    assertServesNothing("virginia-3");

    restoreFromTheThirdDisk(spare);
    for (String key : Patience.keys("any", 40)) {
      until(key, () -> at("virginia-3").append(key, "x"), Reply::served);
    }
    assertThat(entries("virginia-1")).containsExactly("before");
  }

  private void restoreFromTheThirdDisk(Path spare) throws IOException {
    cluster.run("down");
    Path disks = spare.resolve("disks");
    assertThat(cluster.backUpStopped(disks, "virginia-3").output()).contains("former_regions = 1");
    cluster.close();
    cluster = new TestCluster(EmptyDisksIT.class);
    up("--regions 1 --restore " + disks);
  }

  @Test
  void onceAnotherRegionHasJoinedARestoreIntoThatEndsTheWait(@TempDir Path spare) {
    up("--regions 1 --no-standby");
    append("virginia-3", "backed up");
    cluster.run("region join oregon");
    cluster.run("region join frankfurt");
    for (String region : List.of("oregon", "frankfurt")) {
      until(
          "a replica of the directory in " + region,
          () ->
              cluster.local().nodes(region).stream().map(it -> get(it.name(), "/v1/status").body()),
          all ->
              all.anyMatch(
                  it ->
                      it.contains("\"directory\":{\"phase\":\"FOLLOWING\"")
                          || it.contains("\"directory\":{\"phase\":\"LEADING\"")));
    }
    cluster.run("backup --to " + spare.resolve("backup"));
    cluster.run("fault wipe virginia-1");
    cluster.run("fault wipe virginia-2");
    cluster.run("fault start virginia-1 virginia-2");

    assertServesNothing("virginia-3");

    cluster.run("fault kill virginia-1 virginia-2 virginia-3");
    cluster.run("lose virginia --accept-data-loss");
    cluster.run("restore --heir oregon --from " + spare.resolve("backup"));
    assertThat(entries("oregon-1")).containsExactly("backed up");
  }

  @Test
  void whatOnlyTheDisksThatAreLeftHoldIsBackedUpAndRestored(@TempDir Path spare) {
    up("--regions 3 --loops 1 --no-standby");
    append("virginia-3", "backed up");
    cluster.run("backup --to " + spare.resolve("last"));
    append("virginia-3", "in no backup");
    String[] nodes = {"virginia-1", "virginia-2", "virginia-3"};
    assertThat(cluster.backUpStopped(spare.resolve("disks"), nodes).output())
        .contains("in use by a running node");

    // The update is on two disks, so the better of those that are left has it.
    cluster.run("fault kill virginia-1 virginia-2 virginia-3");
    cluster.run("fault wipe virginia-1");
    assertThat(cluster.backUpStopped(spare.resolve("disks"), nodes).output())
        .contains("is left out", "is sound");
    cluster.run("lose virginia --accept-data-loss");
    cluster.run(
        "restore --heir oregon --from %s --from %s"
            .formatted(spare.resolve("last"), spare.resolve("disks")));

    assertThat(entries("oregon-1")).containsExactly("backed up", "in no backup");
  }

  @Test
  void aLaterMemberThatReturnsEmptyWhileThereIsNoLeaderIsRefilled() {
    up("--regions 1");
    cluster.run("region add-node virginia");
    cluster.run("region drain-node virginia-1");
    append("virginia-2", "kept");

    cluster.run("fault kill virginia-2 virginia-3");
    cluster.run("fault wipe virginia-4");
    cluster.run("fault start virginia-2 virginia-3 virginia-4");

    assertThat(entries("virginia-4")).containsExactly("kept");
    until("the directory", () -> at("virginia-4").append("unclaimed", "x"), Reply::served);
  }

  @Test
  void aDirectoryThatWaitsForACutOffRegionSaysSoWhileTheRegionsServe() {
    up("--regions 3 --nodes 1 --fault-shim");
    append("oregon-1", "at home");
    cluster.run("fault cut frankfurt");
    cluster.run("fault power-loss oregon-1");
    cluster.run("fault start oregon-1");

    // For all that oregon can tell, its disk is from before the log was handed to frankfurt.
    until(
        "the wait",
        () -> cluster.attempt("status").output(),
        it -> it.contains("it is not an old copy"));
    assertThat(at("oregon-1").entries("log")).matches(it -> !it.served(), "not served");
    until("oregon-1 to be ready", () -> get("oregon-1", "/readyz").statusCode(), it -> it == 200);
    assertThat(get("oregon-1", "/readyz").body()).contains("directory is ASKING", "frankfurt");
    assertThat(get("oregon-1", "/readyz?strict=true").statusCode()).isEqualTo(503);
    until(
        "the status to tell",
        () -> cluster.attempt("status").output(),
        it ->
            it.contains("directory on oregon-1 does not vote")
                && it.contains("directory has no leader"));

    cluster.run("fault heal");
    until("a vote", () -> get("oregon-1", "/readyz?strict=true").statusCode(), it -> it == 200);
    assertThat(entries("oregon-1")).containsExactly("at home");
  }

  @Test
  void ifThatRegionNeverReturnsItsNodeIsFencedAndItIsPromoted() {
    up("--regions 3 --nodes 1");
    append("oregon-1", "at home");
    until(
        "a marked append",
        () -> at("frankfurt-1").update("SingleLog/far/appendSurviving", "abroad"),
        Reply::served);
    cluster.run("fault cut frankfurt");
    until("an append", () -> at("frankfurt-1").append("far", "unshipped"), Reply::served);
    cluster.powerOff("oregon-1");
    cluster.run("fault start oregon-1");
    until("the wait", () -> cluster.attempt("status").output(), it -> it.contains("tern gone"));
    assertThat(cluster.attempt("gone virginia-1").output()).contains("is running");

    cluster.run("gone frankfurt-1");
    assertThat(cluster.local().node("frankfurt-1").state()).isEqualTo(NodeState.STOPPED);
    assertThat(cluster.attempt("lose frankfurt --accept-data-loss").output())
        .contains("Run 'tern promote frankfurt' instead");
    cluster.run(
        "promote frankfurt --accept-unshipped-loss --stopped "
            + cluster.local().configFile("frankfurt-1"));

    assertThat(entries("oregon-1")).containsExactly("at home");
    assertThat(until("a read", () -> at("oregon-1").entries("far"), Reply::served).entries())
        .contains("abroad", "unshipped");
    until("a new name", () -> at("oregon-1").append("unclaimed", "x"), Reply::served);
  }

  private void up(String shape) {
    cluster.run("up " + shape + " --heap-mib 384 --base-port " + ClusterSpec.freeBasePort());
  }

  private HttpEntrance at(String node) {
    return HttpEntrance.to(cluster.local().node(node));
  }

  private void append(String node, String entry) {
    until(entry, () -> at(node).append("log", entry), Reply::served);
  }

  private List<String> entries(String node) {
    return until("the entries", () -> at(node).entries("log"), Reply::served).entries();
  }

  private void assertServesNothing(String node) {
    cluster.local().awaitListening(node);
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < WATCH_MS * 1_000_000L) {
      assertThat(at(node).entries("log")).matches(reply -> !reply.served(), "not served");
      sleepMs(100);
    }
  }

  private HttpResponse<String> get(String node, String path) {
    HttpRequest request =
        HttpRequest.newBuilder(cluster.local().node(node).http().resolve(path)).build();
    return HttpEntrance.PLAIN.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
  }
}
