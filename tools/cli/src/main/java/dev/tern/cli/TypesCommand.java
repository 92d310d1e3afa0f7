package dev.tern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.cli.project.Project;
import dev.tern.core.schema.Catalog;
import dev.tern.lanternfall.Player;
import dev.tern.local.ClusterSpec;
import dev.tern.server.AppScanner;
import dev.tern.server.config.BadConfig;
import dev.tern.server.json.CSharpTypes;
import dev.tern.server.json.OpenApi;
import dev.tern.server.json.TypeScriptTypes;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "types",
    description =
        "Print the types of an application's actors, for the TypeScript or the C# client.")
final class TypesCommand implements Callable<Integer> {
  @Option(
      names = "--app",
      paramLabel = "JAR",
      description =
          "Describe this jar's actors instead of the Lanternfall sample. A Maven project's folder is built first. May be repeated.")
  List<Path> apps = new ArrayList<>();

  @Option(names = "--openapi", description = "Print their OpenAPI description instead.")
  boolean openApi;

  @Option(
      names = "--csharp",
      paramLabel = "NAMESPACE",
      description = "Print them in C# instead, in this namespace, such as MyGame.Actors.")
  @Nullable String namespace;

  @Spec CommandSpec command;

  /** With no application, the sample's. */
  static Catalog catalogOf(List<Path> apps) {
    List<Path> jars = Project.jarsOf(apps);
    return AppScanner.loadOnly(jars.isEmpty() ? List.of(ClusterSpec.appOf(Player.class)) : jars);
  }

  @Override
  public Integer call() {
    if (namespace != null && (openApi || !namespace.matches("[A-Z]\\w*(\\.[A-Z]\\w*)*"))) {
      throw new ParameterException(
          command.commandLine(),
          "--csharp takes a namespace such as MyGame.Actors, and no --openapi.");
    }
    try {
      Catalog catalog = catalogOf(apps);
      String types =
          namespace != null
              ? CSharpTypes.of(catalog, namespace)
              : openApi ? OpenApi.of(catalog) : TypeScriptTypes.of(catalog);
      ExportCommand.print(types.getBytes(UTF_8));
      return ExitCode.OK;
    } catch (BadConfig e) {
      System.err.println(e.getMessage());
      return ExitCode.SOFTWARE;
    }
  }
}
