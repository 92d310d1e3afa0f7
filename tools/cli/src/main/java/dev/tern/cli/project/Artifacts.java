package dev.tern.cli.project;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.local.LocalClusterException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.jar.JarFile;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The jars of the Tern that is running, as a Maven repository. A new project carries one, so that
 * it builds against exactly the runtime that will host it.
 *
 * @param builtAs the version in Tern's own POMs
 * @param version that, made unique to these jars, because Maven caches a version for ever
 */
record Artifacts(Map<String, Path> jars, String builtAs, String version) {
  private static final Pattern JAR = Pattern.compile("(tern-[a-z-]+)-(\\d.*)\\.jar");
  private static final String CLIENT = "tern-client";
  private static final Set<String> TOOLS =
      Set.of("tern-cli", "tern-bench", "tern-local", "tern-lanternfall");

  static Artifacts running() throws IOException {
    Map<String, Path> jars = new TreeMap<>();
    String builtAs = "";
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      Matcher name = JAR.matcher(new File(entry).getName());
      if (name.matches() && !TOOLS.contains(name.group(1))) {
        jars.put(name.group(1), Path.of(entry));
        builtAs = name.group(2);
      }
    }
    if (!jars.containsKey("tern-codegen")) {
      throw new LocalClusterException("Tern's jars are not on the class path. Run ./tern new.");
    }
    jars.computeIfPresent(CLIENT, (_, plain) -> shadedBeside(plain));
    StringBuilder digests = new StringBuilder();
    for (Path jar : jars.values()) {
      digests.append(sha1(Files.readAllBytes(jar)));
    }
    String mark = sha1(digests.toString().getBytes(UTF_8)).substring(0, 10);
    return new Artifacts(jars, builtAs, builtAs.replace("-SNAPSHOT", "") + "-" + mark);
  }

  /** The client with its own Netty. A release keeps it off the class path, in a folder. */
  private static Path shadedBeside(Path client) {
    return Stream.of("tern-client-shaded.jar", "sdk/tern-client-shaded.jar")
        .map(client::resolveSibling)
        .filter(Files::exists)
        .findFirst()
        .orElseThrow(
            () ->
                new LocalClusterException("tern-client-shaded.jar is not beside " + client + "."));
  }

  void writeRepository(Path root) throws IOException {
    writePom(root, "tern", Project.resource("pom.xml"));
    for (var artifact : jars.entrySet()) {
      String name = artifact.getKey();
      write(root, name, "jar", Files.readAllBytes(artifact.getValue()));
      try (JarFile jar = new JarFile(artifact.getValue().toFile())) {
        var pom = jar.getEntry("META-INF/maven/dev.tern/" + name + "/pom.xml");
        String text = new String(jar.getInputStream(pom).readAllBytes(), UTF_8);
        writePom(
            root,
            name,
            name.equals(CLIENT) ? text.replace(">tern-transport<", ">tern-core<") : text);
      }
    }
  }

  private void writePom(Path root, String name, String pom) throws IOException {
    String renamed = pom.replace(">" + builtAs + "</version>", ">" + version + "</version>");
    write(root, name, "pom", renamed.getBytes(UTF_8));
  }

  private void write(Path root, String name, String extension, byte[] bytes) throws IOException {
    Path folder = Files.createDirectories(root.resolve("dev/tern", name, version));
    String file = name + "-" + version + "." + extension;
    Files.write(folder.resolve(file), bytes);
    Files.writeString(folder.resolve(file + ".sha1"), sha1(bytes));
  }

  private static String sha1(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-1").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-1", e);
    }
  }
}
