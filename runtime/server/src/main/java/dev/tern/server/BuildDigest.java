package dev.tern.server;

import dev.tern.api.spi.ActorType;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** A number that changes with the actors' code, and not with where a node keeps it. */
final class BuildDigest {
  private static final String INDEX = "META-INF/services/" + ActorType.class.getName();

  private BuildDigest() {}

  /** Of the jars and folders in {@code host.apps}, and those on the class path that hold actors. */
  static long of(List<Path> apps) {
    try {
      List<Path> roots = new ArrayList<>(apps);
      for (URL index : Collections.list(BuildDigest.class.getClassLoader().getResources(INDEX))) {
        if (index.getProtocol().equals("file")) {
          roots.add(Path.of(index.toURI()).resolve("../../..").normalize());
        } else if (index.openConnection() instanceof JarURLConnection jar
            && jar.getJarFileURL().getProtocol().equals("file")) {
          roots.add(Path.of(jar.getJarFileURL().toURI()));
        }
      }
      long sum = 0;
      for (Path root : roots) {
        try (Stream<Path> files = Files.walk(root.toRealPath())) {
          for (Path file : files.filter(Files::isRegularFile).toList()) {
            sum += checksum(file);
          }
        }
      }
      return sum;
    } catch (IOException | URISyntaxException e) {
      throw new UncheckedIOException(
          "cannot read the actors' jars (" + e + ")", new IOException(e));
    }
  }

  private static long checksum(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file);
        var out = new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32C())) {
      in.transferTo(out);
      return out.getChecksum().getValue();
    }
  }
}
