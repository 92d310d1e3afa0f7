package dev.tern.server.security;

import dev.tern.server.config.BadConfig;
import dev.tern.server.config.IssuerConfig;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The prefix that each login service's subjects last had on this node. A default prefix depends on
 * the other issuers, so adding or removing one could otherwise take players from their actors, or
 * give them those of another service's players.
 */
public final class SubjectPrefixFile {
  private static final Logger LOG = LoggerFactory.getLogger(SubjectPrefixFile.class);
  private static final String NAME = "subject-prefixes.properties";
  private static final int FIRST_DISK_FORMAT = 7;

  private SubjectPrefixFile() {}

  /**
   * Checks a folder from when no subject had a prefix. A new folder's format is 0.
   *
   * @throws BadConfig if a default would give its players one
   */
  public static void checkUpgrade(int diskFormat, List<IssuerConfig> issuers) {
    if (diskFormat > 0
        && diskFormat < FIRST_DISK_FORMAT
        && issuers.stream()
            .anyMatch(
                it -> it.subjectPrefix() == null && !it.subjectPrefixAmong(issuers).isEmpty())) {
      throw new BadConfig(
          "security.issuers: players would get other subjects in this release, and lose their actors. Give each entry a subject_prefix, on every node: \"\" if its players keep their actors, and one of its own if a sub of its can mean another issuer's player");
    }
  }

  /**
   * Notes the prefixes that a node starts with. A full or damaged disk does not keep it from that.
   *
   * @throws BadConfig if a default would change who is who
   */
  public static void checkAndNote(Path dataFolder, List<IssuerConfig> issuers) {
    Path file = dataFolder.resolve(NAME);
    try {
      Properties earlier = check(file, issuers);
      Properties known = new Properties();
      known.putAll(earlier);
      issuers.forEach(it -> known.setProperty(it.name(), it.subjectPrefixAmong(issuers)));
      if (!known.entrySet().equals(earlier.entrySet())) {
        StringWriter text = new StringWriter();
        known.store(text, null);
        SecretFiles.writePublic(file, text.toString());
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Cannot use {}, so a change of security.issuers may go unchecked", file, e);
    }
  }

  /**
   * Holds a new cluster's issuers against those that were noted in a backup, if any were.
   *
   * @throws BadConfig if any prefix would change who is who, be it a default or not
   */
  public static void checkRestore(Path backup, List<IssuerConfig> issuers) throws IOException {
    Path file = backup.resolve(NAME);
    Properties earlier = check(file, issuers);
    for (String issuer : earlier.stringPropertyNames()) {
      String had = earlier.getProperty(issuer);
      // Of several entries with one name, only one prefix is noted.
      List<String> prefixes =
          issuers.stream()
              .filter(it -> it.name().equals(issuer))
              .map(it -> it.subjectPrefixAmong(issuers))
              .toList();
      if (!prefixes.isEmpty() && !prefixes.contains(had)) {
        throw new BadConfig(
            "security.issuers: the players of \"%s\" would get other subjects, and lose their actors. Give its entry subject_prefix = \"%s\", on every node. If the change is meant, take its line out of %s"
                .formatted(issuer, had, file));
      }
    }
  }

  /** Returns what the file holds. */
  private static Properties check(Path file, List<IssuerConfig> issuers) throws IOException {
    Properties earlier = new Properties();
    if (Files.exists(file)) {
      earlier.load(new StringReader(Files.readString(file)));
    }
    issuers.stream()
        .filter(it -> it.subjectPrefix() == null)
        .forEach(it -> checkDefault(it.name(), it.subjectPrefixAmong(issuers), earlier));
    return earlier;
  }

  private static void checkDefault(String issuer, String prefix, Properties earlier) {
    String had = earlier.getProperty(issuer);
    if (had != null && !had.equals(prefix)) {
      throw new BadConfig(
          "security.issuers: the players of \"%s\" would get other subjects, and lose their actors. Add subject_prefix = \"%s\" to its entry, on every node"
              .formatted(issuer, had));
    }
    if (had == null && earlier.containsValue(prefix)) {
      throw new BadConfig(
          "security.issuers: the players of \"%s\" would get the subjects and actors of an earlier issuer's. Add subject_prefix = \"%s|\" to its entry, on every node, or subject_prefix = \"%s\" if they are the same players"
              .formatted(issuer, issuer, prefix));
    }
  }
}
