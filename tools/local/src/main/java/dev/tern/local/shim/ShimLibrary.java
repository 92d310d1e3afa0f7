package dev.tern.local.shim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Compiles the shim from the sources beside this class, so that no binary has to be shipped. */
public final class ShimLibrary {
  private static final List<String> SOURCES =
      List.of("control.c", "journal.c", "disk.c", "isolation.c", "delay.c", "clock.c");
  private static final String HEADER = "shim.h";

  private ShimLibrary() {}

  /** Where {@link #compile} leaves the library. */
  public static Path in(Path folder) {
    return folder.resolve("libternshim.so");
  }

  public static Path compile(Path folder) throws IOException, InterruptedException {
    if (!System.getProperty("os.name").equals("Linux")) {
      throw new IOException("it runs on Linux only");
    }
    Files.createDirectories(folder);
    extract(HEADER, folder);
    for (String source : SOURCES) {
      extract(source, folder);
    }
    var command =
        new ArrayList<>(List.of("gcc", "-O2", "-Wall", "-shared", "-fPIC", "-fvisibility=hidden"));
    command.addAll(SOURCES);
    command.addAll(List.of("-o", in(folder).toString(), "-ldl", "-lm", "-lpthread"));
    Process gcc =
        new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true).start();
    String output = new String(gcc.getInputStream().readAllBytes(), UTF_8);
    if (gcc.waitFor() != 0) {
      throw new IOException("gcc failed:\n" + output);
    }
    return in(folder);
  }

  private static void extract(String name, Path folder) throws IOException {
    try (InputStream source = requireNonNull(ShimLibrary.class.getResourceAsStream(name), name)) {
      Files.copy(source, folder.resolve(name), REPLACE_EXISTING);
    }
  }
}
