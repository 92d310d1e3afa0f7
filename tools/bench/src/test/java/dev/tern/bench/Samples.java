package dev.tern.bench;

import dev.tern.bench.workload.Workload;
import dev.tern.bench.workload.WorkloadReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;

/** Workloads for tests. */
public final class Samples {
  private Samples() {}

  /** East loses a node from 8 to 12 s, and is cut off from 20 to 24 s. Each has 4 s to recover. */
  public static String smallToml() {
    try (InputStream in =
        Objects.requireNonNull(Samples.class.getResourceAsStream("/small.toml"))) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Workload small() {
    return WorkloadReader.parse(smallToml());
  }

  public static Workload shipped(String name) {
    return WorkloadReader.read(Path.of("../..", "workloads", name + ".toml"));
  }
}
