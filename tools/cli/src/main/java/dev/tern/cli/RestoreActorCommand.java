package dev.tern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.KeptState;
import dev.tern.core.data.Lineage;
import dev.tern.core.data.ScanRange;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.state.Delta;
import dev.tern.local.LocalClusterException;
import dev.tern.recovery.BackupFolder;
import dev.tern.recovery.BackupReader;
import dev.tern.recovery.ErasureList;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "restore-actor",
    description =
        "Give one actor its state from a backup, as a new version, and print the difference.",
    sortOptions = false)
final class RestoreActorCommand implements Callable<Integer> {
  private static final int TRIES = 5;

  @ArgGroup(multiplicity = "1")
  CallCommand.Where where;

  @Mixin AuthorityOption authority;

  @Option(
      names = "--from",
      required = true,
      paramLabel = "BACKUP",
      description = "The backup's folder.")
  Path backup;

  @Option(names = "--dry-run", description = "Only print the difference.")
  boolean dryRun;

  @Option(
      names = "--undelete",
      description = "Bring the actor back even if it has been deleted, unless it was erased.")
  boolean undelete;

  @Option(
      names = "--accept-data-loss",
      description = "Take back its parts of later trades too, though the other actors keep theirs.")
  boolean acceptsLoss;

  @Parameters(index = "0", paramLabel = "TYPE/KEY", description = "As in Player/ana.")
  String target;

  @Spec CommandSpec command;

  @Override
  public Integer call() throws InterruptedException {
    String path = StateRequests.pathOfActor(target, command);
    BackupReader reader = BackupReader.open(new BackupFolder(backup));
    boolean old =
        reader.manifest().startedAt().plusSeconds(StoredOutcome.LASTING_S).isBefore(Instant.now());
    String options =
        "&delta=true&dry_run=%s&refuse_trades=%s"
            .formatted(dryRun, acceptsLoss ? "none" : old ? "doubtful" : "later");
    try (StateRequests requests = new StateRequests(where, authority, Duration.ofSeconds(20))) {
      ActorRow earlier = find(reader, present(requests, path).row().actor());
      if (undelete && isErased(reader, earlier.actor())) {
        throw new LocalClusterException("The actor has been erased, and that is final.");
      }
      KeptState kept = new KeptState(earlier, reader.lineage().cluster());
      for (int i = 0; i < TRIES; i++) {
        KeptState now = present(requests, path);
        ActorRow present = now.row();
        if (!acceptsLoss
            && kept.rowBeside(now).era() != present.era()
            && reader.hasTradesOf(earlier.actor())) {
          throw new LocalClusterException(
              "The actor has traded, and this backup is of another cluster, or from before a restore or a promotion. So either state may have trades that the other lacks. To restore it all the same, add --accept-data-loss.");
        }
        String query = options + "&if_version=" + present.version();
        JsonNode answer =
            StateRequests.json(
                requests.post(path + query, change(present, earlier, reader.lineage())));
        if (!answer.path("status").asText().equals("rejected")) {
          report(answer, earlier);
          return 0;
        }
      }
    }
    throw new LocalClusterException(
        "The actor keeps changing, and was not restored. Stop its callers first.");
  }

  private void report(JsonNode answer, ActorRow earlier) {
    StringBuilder text = new StringBuilder();
    if (answer.has("before")) {
      compare("", answer.at("/before/state"), answer.at("/after/state"), text);
    }
    text.append(
        dryRun
            ? "Nothing was changed. The backup has version %s.\n".formatted(earlier.version())
            : "The state of version %s is now version %s.\n"
                .formatted(earlier.version(), answer.path("version")));
    ExportCommand.print(text.toString().getBytes(UTF_8));
  }

  private KeptState present(StateRequests requests, String path) throws InterruptedException {
    HttpResponse<byte[]> response = requests.get(path + "&state=stored");
    if (response.statusCode() != 200) {
      throw new LocalClusterException(
          "Only an actor that has existed can be restored, and "
              + StateRequests.field(response, "reason")
              + ".");
    }
    KeptState present = KeptState.of(response.body());
    if (!present.row().exists() && !undelete) {
      throw new LocalClusterException(
          "The actor has been deleted. To bring it back, add --undelete.");
    }
    return present;
  }

  /**
   * Its owner refuses too, unless disk format 8 or older took the mark there without its record.
   */
  private static boolean isErased(BackupReader reader, ActorId actor) {
    return ErasureList.beside(reader.folder(), reader.manifest().topology().family())
        .read(_ -> {})
        .stream()
        .anyMatch(it -> it.actor().equals(actor));
  }

  private static ActorRow find(BackupReader reader, ActorId actor) {
    ScanRange range = new ScanRange(actor.type(), actor.key().getBytes(UTF_8), true, new byte[0]);
    if (reader.undecided(actor.shard(), range).contains(actor)) {
      throw new LocalClusterException(
          "The actor was in a trade, and the backup lacks the region that decided it. Use another.");
    }
    return reader.rows(actor.shard(), range).stream()
        .filter(it -> it.actor().equals(actor))
        .findAny()
        .orElseThrow(() -> new LocalClusterException("The backup lacks this actor. Use another."));
  }

  private static byte[] change(ActorRow present, ActorRow earlier, Lineage then) {
    byte[] delta = Delta.between(present.state(), earlier.state(), Limits.ARGUMENT_BYTES);
    if (delta == null) {
      throw new LocalClusterException("The two states differ in over 1 MiB. Use a later backup.");
    }
    ActorRow change =
        ActorRow.of(earlier.actor(), earlier.version(), false, delta)
            .withLeases(earlier.leases())
            .readIn(then);
    return new KeptState(change, then.cluster()).toBytes();
  }

  private static void compare(String path, JsonNode before, JsonNode after, StringBuilder out) {
    if ((before.isObject() || path.isEmpty()) && after.isObject()) {
      Set<String> names = new TreeSet<>();
      before.fieldNames().forEachRemaining(names::add);
      after.fieldNames().forEachRemaining(names::add);
      names.forEach(it -> compare(path + "." + it, before.path(it), after.path(it), out));
    } else if (before.isArray() && after.isArray()) {
      for (int i = 0; i < Math.max(before.size(), after.size()); i++) {
        compare(path + "[" + i + "]", before.path(i), after.path(i), out);
      }
    } else if (!before.equals(after)) {
      out.append(LettersCommand.printable(path + ": " + show(before) + " -> " + show(after)))
          .append('\n');
    }
  }

  private static String show(JsonNode value) {
    return value.isMissingNode() ? "(none)" : value.toString();
  }
}
