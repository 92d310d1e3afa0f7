package dev.tern.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.local.FileTrees;
import dev.tern.local.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** The archives of {@code tests/old-data}, which are unpacked into a folder. */
record OldData(Path folder) {
  static final Path SOURCE = Path.of(System.getProperty("tern.home"), "tests", "old-data");
  static final String NODE_SIZE = " --heap-mib 320 --loops 1";

  /** Makes a cluster of the same shape and ports, and gives its stopped nodes the old disks. */
  void putBackDisks(TestCluster cluster, String name, String shape, int basePort) throws Exception {
    unpack(name);
    cluster.run("up %s%s --base-port %d".formatted(shape, NODE_SIZE, basePort));
    cluster.run("down");
    for (LocalNode node : cluster.local().nodes()) {
      FileTrees.delete(node.dataDir());
      Files.move(folder.resolve("nodes").resolve(node.name()).resolve("data"), node.dataDir());
    }
  }

  /** Leaves out the note by which a replica would find that it is a copy, and count as empty. */
  void unpack(String name) throws Exception {
    Path archive = SOURCE.resolve(name + ".tar.gz");
    Process tar =
        new ProcessBuilder(
                "tar", "--exclude=anchored", "-xzf", archive.toString(), "-C", folder.toString())
            .inheritIO()
            .start();
    assertThat(tar.waitFor()).isZero();
  }

  /** Returns the folder of their classes. */
  Path compile(Path... actors) {
    Path classes = folder.resolve("classes");
    String[] arguments =
        Stream.concat(
                Stream.of("-proc:full", "-d", classes.toString()),
                Stream.of(actors).map(Path::toString))
            .toArray(String[]::new);
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
    return classes;
  }
}
