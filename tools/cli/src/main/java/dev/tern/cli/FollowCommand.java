package dev.tern.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tern.core.data.FeedBatch;
import dev.tern.local.LocalClusterException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "follow",
    description = "Print every actor of a type as JSON Lines, and each again when it has changed.",
    sortOptions = false)
final class FollowCommand implements Callable<Integer> {
  @ArgGroup(multiplicity = "1")
  CallCommand.Where where;

  @Mixin AuthorityOption authority;

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description = "Go on from the cursor in this file, if there is one, and keep it up to date.")
  @Nullable Path cursorFile;

  @Option(
      names = "--into",
      paramLabel = "PROGRAM",
      description = "Run this with each batch as its input, and go on only if it exits with 0.")
  @Nullable String program;

  @Option(names = "--from-now", description = "Leave out the actors that do not change.")
  boolean fromNow;

  @Option(names = "--until-caught-up", description = "Exit once all earlier changes are printed.")
  boolean once;

  @Parameters(index = "0", paramLabel = "TYPE", description = "As in Player.")
  String typeName;

  @Override
  public Integer call() throws InterruptedException {
    String path =
        "/v1/admin/changes/" + CallCommand.escape(typeName) + (fromNow ? "?from=now" : "");
    FeedSink sink = program == null ? FeedSink.standardOutput() : new FeedSink.Program(program);
    if (cursorFile != null && sink instanceof FeedSink.Pipe) {
      throw new LocalClusterException(
          "A pipe cannot tell what its reader has kept, so the cursor could pass changes that were lost. Give the reader as --into PROGRAM, or print to a file.");
    }
    Duration patience = once ? Duration.ofMinutes(1) : Duration.ofDays(1);
    try (StateRequests requests = new StateRequests(where, authority, patience)) {
      String cursor = cursorFile != null && Files.exists(cursorFile) ? read(cursorFile) : "";
      String saved = cursor;
      boolean roundCaughtUp = false;
      // The first lap to end may have begun before this run.
      int lapsOwed = 2;
      while (!(once && roundCaughtUp)) {
        var batch = requests.ask(path, cursor.getBytes(StandardCharsets.UTF_8));
        if (!(StateRequests.json(batch) instanceof ObjectNode head && head.has("cursor"))) {
          throw new LocalClusterException("The answer has no cursor. Is that a node?");
        }
        String next = head.path("cursor").asText();
        boolean idle = head.path("caughtUp").asBoolean();
        lapsOwed = head.has("restart") ? 1 : lapsOwed - (head.path("endsLap").asBoolean() ? 1 : 0);
        boolean caughtUp = idle || lapsOwed == 0;
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        lines.writeBytes(afterFirstLine(batch.body()));
        if (head.has("restart") || (caughtUp && !roundCaughtUp)) {
          head.put("caughtUp", caughtUp).remove(List.of("cursor", "endsLap"));
          lines.writeBytes((head + "\n").getBytes(StandardCharsets.UTF_8));
          roundCaughtUp = caughtUp;
        }
        if (lines.size() > 0) {
          sink.give(lines.toByteArray());
        }
        if (cursorFile != null && !next.equals(saved)) {
          replace(cursorFile, next);
          saved = next;
        }
        cursor = next;
        Thread.sleep(idle && !once ? FeedBatch.PAUSE_MS : 0);
      }
      return 0;
    } catch (IOException e) {
      throw new LocalClusterException("The cursor cannot be kept in " + cursorFile + ": " + e, e);
    }
  }

  private static byte[] afterFirstLine(byte[] lines) {
    int end = 0;
    while (end < lines.length - 1 && lines[end] != '\n') {
      end++;
    }
    return Arrays.copyOfRange(lines, end + 1, lines.length);
  }

  /** An editor may have added a byte order mark and a line's end. */
  static String read(Path file) throws IOException {
    try {
      return Files.readString(file).replace("\uFEFF", "").strip();
    } catch (CharacterCodingException e) {
      throw new LocalClusterException(file + " is not in UTF-8. Save it as that.", e);
    }
  }

  private static void replace(Path file, String cursor) throws IOException {
    Path fresh = file.resolveSibling(file.getFileName() + ".new");
    Files.writeString(
        fresh,
        cursor,
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.DSYNC);
    Files.move(fresh, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
