package dev.tern.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tern.cli.recovery.ErasuresOption;
import dev.tern.core.ActorId;
import dev.tern.core.data.Erasure;
import dev.tern.local.LocalClusterException;
import dev.tern.recovery.BackupFolder;
import dev.tern.recovery.BackupReader;
import dev.tern.recovery.BackupTree;
import dev.tern.recovery.ErasureList;
import dev.tern.recovery.RecoveryFailed;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "erase",
    description =
        "Delete actors for good, and wait until no node's files hold their data. Exits with 3 if that is not so yet.",
    sortOptions = false)
final class EraseCommand implements Callable<Integer> {
  private static final int UNFINISHED = 3;
  private static final Duration BETWEEN_STEPS = Duration.ofMillis(500);

  @ArgGroup(multiplicity = "1")
  CallCommand.Where where;

  @Mixin AuthorityOption authority;

  @Option(
      names = "--backups",
      paramLabel = "FOLDER",
      description =
          "The folder of backups. Add the actors to each list in it or below it, which restores read, and name those that still hold one.")
  @Nullable Path backups;

  @Mixin ErasuresOption erasures;

  // Lets an operator erase where no list can be reached; the gain has no figure. Off, since a
  // restore
  // would bring the actors back. Give it if there is no backup. See journal/erasure.md.
  @Option(
      names = "--without-backups",
      description =
          "Go on though no list is named. Until the next backup, a restore into a new cluster would bring the actors back.")
  boolean withoutBackups;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "Give up after so long (default: 2400). It may be repeated.")
  long waitS = 2400;

  @Parameters(arity = "1..*", paramLabel = "TYPE/KEY", description = "As in Player/ana.")
  List<String> targets = new ArrayList<>();

  @Spec CommandSpec command;

  private final Set<Erasure> listed = new HashSet<>();
  private final Map<String, ActorId> actors = new LinkedHashMap<>();

  @Override
  public Integer call() throws InterruptedException {
    if (!namesList() && !withoutBackups) {
      throw new ParameterException(
          command.commandLine(),
          "A restore would bring the actors back, unless they are in the list beside the backups. Nothing was erased. Name that folder with --backups. If there is no backup, give --without-backups.");
    }
    // A folder that cannot be read erases nothing. It is listed again after the wait.
    var _ = tree("Nothing was erased.");
    try (StateRequests requests = new StateRequests(where, authority, Duration.ofMinutes(1))) {
      // All are looked up first, so that a slip in one name erases none.
      for (String target : targets) {
        if (!isStored(target, requests)) {
          throw new LocalClusterException("There is no actor " + target + ". Nothing was erased.");
        }
      }
      boolean done = erase(requests);
      tree("Repeat the command.").ifPresent(it -> it.backups().forEach(this::search));
      if (!namesList()) {
        say(
            "The next backup adds them to the list of erased actors. Until then a new cluster would have them again, unless you repeat this with --backups.");
      }
      if (backups == null) {
        say("Backups from before now may still hold the data. --backups names them.");
      }
      return done ? 0 : UNFINISHED;
    }
  }

  /** One that has had only tasks has no state to read. */
  private boolean isStored(String target, StateRequests requests) throws InterruptedException {
    String path = StateRequests.pathOfActor(target, command);
    return requests.get(path + "&state=stored").statusCode() == 200
        || StateRequests.json(requests.ask(erasureOf(target) + "&dry_run=true", new byte[0]))
            .path("stored")
            .asBoolean();
  }

  private String erasureOf(String target) {
    return StateRequests.pathOfActor(target, command).replaceFirst("actors", "erasures");
  }

  private boolean erase(StateRequests requests) throws InterruptedException {
    long startNanos = System.nanoTime();
    Map<String, String> cursors = new LinkedHashMap<>();
    targets.forEach(it -> cursors.put(it, ""));
    Set<String> said = new HashSet<>();
    while (true) {
      List<String> left = new ArrayList<>();
      for (String target : List.copyOf(cursors.keySet())) {
        String path = erasureOf(target);
        JsonNode step =
            StateRequests.json(requests.ask(path + "&cursor=" + cursors.get(target), new byte[0]));
        cursors.put(target, step.path("cursor").asText());
        step.path("left").forEach(it -> left.add(target + ": " + it.asText() + "."));
        Erasure made = Erasure.read(HexFormat.of().parseHex(step.path("record").asText()));
        actors.put(target, made.actor());
        list(made);
        if (step.path("done").asBoolean()) {
          cursors.remove(target);
          say(target + " is erased from every node.");
        }
      }
      if (cursors.isEmpty()) {
        return true;
      }
      if (TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos) >= waitS) {
        say("Deleted, but not yet erased. Repeat the command later. What is left:");
        left.forEach(this::say);
        return false;
      }
      left.stream().filter(said::add).forEach(this::say);
      Thread.sleep(BETWEEN_STEPS);
    }
  }

  /** Each is listed as soon as it is deleted, since the next may fail, and the rest take a week. */
  private void list(Erasure made) {
    if (listed.add(made)) {
      listsOf(made.family()).forEach(it -> it.add(List.of(made)));
    }
  }

  private boolean namesList() {
    return backups != null || erasures.folder().isPresent();
  }

  private List<ErasureList> listsOf(long family) {
    List<ErasureList> lists = new ArrayList<>();
    erasures.folder().ifPresent(it -> lists.add(new ErasureList(it, family)));
    if (tree("Repeat the command.").orElse(null) instanceof BackupTree tree) {
      lists.addAll(tree.lists(family));
      if (lists.isEmpty()) {
        lists.add(tree.firstList(family));
      }
    }
    return lists;
  }

  private Optional<BackupTree> tree(String ifUnreadable) {
    try {
      return backups == null ? Optional.empty() : Optional.of(BackupTree.under(backups));
    } catch (IOException e) {
      throw new LocalClusterException(backups + " cannot be read (" + e + "). " + ifUnreadable, e);
    }
  }

  private void search(Path path) {
    try {
      BackupFolder folder = new BackupFolder(path);
      BackupReader backup = new BackupReader(folder, folder.describe());
      actors.entrySet().stream()
          .filter(it -> backup.holds(it.getValue()))
          .forEach(it -> say(path + " still holds " + it.getKey() + "."));
    } catch (RecoveryFailed e) {
      say(path + " may hold the data, and cannot be read as a backup.");
    }
  }

  private void say(String line) {
    command.commandLine().getOut().println(LettersCommand.printable(line));
  }
}
