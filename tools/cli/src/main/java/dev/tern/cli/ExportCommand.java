package dev.tern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.tern.api.Invalid;
import dev.tern.api.spi.ActorType;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.data.ScanRange;
import dev.tern.core.data.StateReader;
import dev.tern.core.schema.Catalog;
import dev.tern.local.LocalClusterException;
import dev.tern.recovery.BackupFolder;
import dev.tern.recovery.BackupManifest;
import dev.tern.recovery.BackupReader;
import dev.tern.server.json.StateFilter;
import dev.tern.server.json.StateJson;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "export",
    description = "Print every actor of a type as JSON Lines, from all regions or from a backup.",
    sortOptions = false)
final class ExportCommand implements Callable<Integer> {
  @ArgGroup CallCommand.@Nullable Where where;

  @Mixin AuthorityOption authority;

  @Option(
      names = "--from",
      paramLabel = "BACKUP",
      description = "Read this backup, and no cluster.")
  @Nullable Path backup;

  @Option(
      names = "--app",
      paramLabel = "JAR",
      description = "With --from, the actors' jar or project (default: the Lanternfall sample).")
  List<Path> apps = new ArrayList<>();

  @Option(names = "--prefix", paramLabel = "TEXT", description = "Only the keys that begin so.")
  String prefix = "";

  @Option(
      names = "--where",
      paramLabel = "CONDITION",
      description =
          "Only the states that meet it, as in 'gold>1000' or 'items.OIL=2'. It may be repeated.",
      converter = ToFilter.class)
  List<StateFilter> filters = new ArrayList<>();

  @Option(names = "--no-state", description = "List only keys and versions.")
  boolean noState;

  @Option(names = "--cursor", paramLabel = "C", description = "Go on where an export stopped.")
  @Nullable String cursor;

  @Option(names = "--quiet", description = "Show no progress.")
  boolean quiet;

  @Parameters(index = "0", paramLabel = "TYPE", description = "As in Player.")
  String typeName;

  @Spec CommandSpec command;

  static final class ToFilter implements ITypeConverter<StateFilter> {
    @Override
    public StateFilter convert(String text) {
      try {
        return StateFilter.parse(text);
      } catch (Invalid e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  @Override
  public Integer call() throws InterruptedException {
    if ((where == null) == (backup == null) || (backup == null && !apps.isEmpty())) {
      throw new ParameterException(
          command.commandLine(), "Give one of --dir, --url and --from. Only --from takes --app.");
    }
    if (noState && !filters.isEmpty()) {
      throw new ParameterException(
          command.commandLine(), "--where reads the states, so leave out --no-state.");
    }
    try (ExportProgress output = new ExportProgress(cursor, quiet)) {
      if (where != null) {
        exportCluster(where, output);
      } else if (backup != null) {
        exportBackup(backup, output);
      }
    } catch (Invalid e) {
      throw new LocalClusterException(String.valueOf(e.getMessage()), e);
    }
    return 0;
  }

  private void exportCluster(CallCommand.Where cluster, ExportProgress output)
      throws InterruptedException {
    try (StateRequests requests = new StateRequests(cluster, authority, Duration.ofMinutes(1))) {
      ArrayNode conditions = JsonNodeFactory.instance.arrayNode();
      filters.forEach(it -> conditions.add(it.text()));
      String path =
          "%s&state=%s&where=%s"
              .formatted(
                  StateRequests.pathOf(typeName, "prefix", prefix),
                  !noState,
                  CallCommand.escape(conditions.toString()));
      String next = cursor;
      do {
        String from = next == null ? "" : "&cursor=" + CallCommand.escape(next);
        var page = requests.get(path + from);
        next = page.headers().firstValue("Tern-Cursor").orElse(null);
        String progress =
            page.headers()
                .firstValue("Tern-Progress")
                .orElseThrow(
                    () ->
                        new LocalClusterException(
                            "The answer lacks Tern's headers. Is that a node?"));
        output.write(page.body(), next, Double.parseDouble(progress));
      } while (next != null);
    } catch (LocalClusterException e) {
      if (String.valueOf(e.getMessage()).contains(StateReader.WENT_BACK)) {
        output.forgetCursor();
      }
      throw e;
    }
  }

  private void exportBackup(Path folder, ExportProgress output) {
    BackupReader reader = BackupReader.open(new BackupFolder(folder));
    BackupManifest manifest = reader.manifest();
    Catalog catalog = TypesCommand.catalogOf(apps);
    ActorType<?> type = catalog.type(typeName);
    if (type == null) {
      throw new LocalClusterException(
          "The application has no actor type \"" + typeName + "\". Name its jar with --app.");
    }
    if (!manifest.omitted().isEmpty() || manifest.inTransit() > 0) {
      System.err.printf(
          "The backup lacks the regions %s, and %d actors that kept moving. Their parts of trades are not shown.%n",
          manifest.omitted(), manifest.inTransit());
    }
    ScanRange range = new ScanRange(type.id(), prefix.getBytes(UTF_8), !noState, new byte[0]);
    StateJson json = jsonOf(type, catalog, manifest).where(filters);
    String scope = "%08x.".formatted(List.of(manifest.digests(), type.id(), prefix).hashCode());
    for (int shard = firstShard(scope); shard < Limits.SHARDS; ) {
      for (ActorId held : reader.undecided(shard, range)) {
        System.err.printf(
            "'%s' is shown without its part of a trade that an absent region decides.%n",
            held.key());
      }
      byte[] lines = json.lines(reader.rows(shard++, range));
      output.write(
          lines, shard < Limits.SHARDS ? scope + shard : null, (double) shard / Limits.SHARDS);
    }
  }

  private StateJson jsonOf(ActorType<?> type, Catalog catalog, BackupManifest manifest) {
    try {
      return StateJson.ofBackup(type, catalog.schema(), manifest.topology().schemas(), !noState);
    } catch (IllegalArgumentException e) {
      throw new LocalClusterException(
          e.getMessage() + " With --app, name the newest jar that was deployed before the backup.",
          e);
    }
  }

  private int firstShard(String scope) {
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      if (cursor == null || cursor.equals(scope + shard)) {
        return shard;
      }
    }
    throw new LocalClusterException("That is no cursor of this backup, type and prefix.");
  }

  /** As bytes, since the locale's encoding may lack a player's letters. */
  static void print(byte[] json) {
    System.out.write(json, 0, json.length);
    if (System.out.checkError()) {
      throw new LocalClusterException(
          "The output cannot be written. Is its disk full, or its reader gone?");
    }
  }
}
