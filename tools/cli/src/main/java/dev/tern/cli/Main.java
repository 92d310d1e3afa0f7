package dev.tern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.cli.bench.BenchCommand;
import dev.tern.cli.bench.BenchSocketsCommand;
import dev.tern.cli.demo.DemoCommand;
import dev.tern.cli.project.NewCommand;
import dev.tern.cli.recovery.BackupCommand;
import dev.tern.cli.recovery.LoseCommand;
import dev.tern.cli.recovery.PromoteCommand;
import dev.tern.cli.recovery.RestoreCommand;
import dev.tern.cli.recovery.StandbyCommand;
import dev.tern.local.LocalClusterException;
import dev.tern.recovery.RecoveryFailed;
import dev.tern.server.config.BadConfig;
import java.io.PrintStream;
import java.net.URI;
import java.net.URISyntaxException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The entry point. Exits with 0 on success, 1 on failure, and 2 if the command line is wrong. */
@Command(
    name = "tern",
    description = "Virtual actors that stay correct and responsive across distant regions.",
    synopsisSubcommandLabel = "COMMAND",
    footer = "%n./tern test runs every test, and ./tern release builds the release archive.",
    subcommands = {
      DemoCommand.class,
      NewCommand.class,
      UpCommand.class,
      CallCommand.class,
      GetCommand.class,
      ExportCommand.class,
      FollowCommand.class,
      StatusCommand.class,
      LettersCommand.class,
      TasksCommand.class,
      DownCommand.class,
      FaultCommand.class,
      RegionCommand.class,
      CheckCommand.class,
      UpgradeCommand.class,
      MigrateCommand.class,
      BackupCommand.class,
      StandbyCommand.class,
      PromoteCommand.class,
      LoseCommand.class,
      RestoreCommand.class,
      RestoreActorCommand.class,
      EraseCommand.class,
      BenchCommand.class,
      BenchSocketsCommand.class,
      NodeCommand.class,
      TrainCommand.class,
      InitCommand.class,
      AcceptLossCommand.class,
      GoneCommand.class,
      QuarantineCommand.class,
      CertsCommand.class,
      TokenCommand.class,
      SimCommand.class,
      TypesCommand.class,
    })
public final class Main {
  static final class HelpOption {
    @Option(
        names = {"-h", "--help"},
        usageHelp = true,
        scope = ScopeType.INHERIT,
        description = "Show this help.")
    boolean help;
  }

  @Mixin HelpOption help = new HelpOption();

  private Main() {}

  public static void main(String[] args) {
    // A container often has no locale, and names would be printed with question marks.
    System.setOut(new PrintStream(System.out, true, UTF_8));
    System.setErr(new PrintStream(System.err, true, UTF_8));
    boolean isCall = args.length > 0 && args[0].equals("call");
    System.exit((isCall ? callAlone() : commandLine()).execute(args));
  }

  public static CommandLine commandLine() {
    return configured(new CommandLine(new Main()));
  }

  /** To describe all the other commands takes a third of a call's time. */
  private static CommandLine callAlone() {
    CommandSpec tern =
        CommandSpec.create()
            .name("tern")
            .addMixin("help", CommandSpec.forAnnotatedObject(new HelpOption()));
    return configured(new CommandLine(tern).addSubcommand(new CallCommand()));
  }

  private static CommandLine configured(CommandLine commands) {
    return commands
        .registerConverter(URI.class, Main::httpAddress)
        .setExpandAtFiles(false)
        .setExecutionStrategy(Main::runIfDecoded)
        .setExecutionExceptionHandler(Main::explain);
  }

  /** No scheme is assumed, since a token must not go out in the clear by a slip. */
  private static URI httpAddress(String typed) {
    String advice =
        "'%s' is no address such as http://127.0.0.1:7101 or https://tern.example:7101"
            .formatted(typed);
    try {
      URI url = new URI(typed.strip());
      if (url.getHost() == null
          || url.getPort() > 65_535
          || !String.valueOf(url.getScheme()).matches("(?i)https?")) {
        throw new TypeConversionException(advice);
      }
      return url;
    } catch (URISyntaxException _) {
      throw new TypeConversionException(advice);
    }
  }

  /** The JVM puts U+FFFD for whatever the locale cannot decode, so different keys would meet. */
  private static int runIfDecoded(ParseResult parsed) {
    if (parsed.originalArgs().stream().anyMatch(it -> it.contains("\uFFFD"))) {
      throw new ParameterException(
          parsed.commandSpec().commandLine(),
          "An argument is no text in this locale. Use a UTF-8 one, as with LC_ALL=C.UTF-8.");
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  /** What the user can mend needs no stack trace. Anything else is a bug, and keeps its own. */
  private static int explain(Exception failure, CommandLine command, ParseResult parsed)
      throws Exception {
    if (failure instanceof LocalClusterException
        || failure instanceof RecoveryFailed
        || failure instanceof BadConfig) {
      command.getErr().println(failure.getMessage());
      return CommandLine.ExitCode.SOFTWARE;
    }
    throw failure;
  }
}
