package dev.tern.cli;

import dev.tern.cli.project.Project;
import dev.tern.core.Catalog;
import dev.tern.lanternfall.Player;
import dev.tern.local.ClusterSpec;
import dev.tern.server.AppScanner;
import dev.tern.server.config.BadConfig;
import dev.tern.server.json.OpenApi;
import dev.tern.server.json.TypeScriptTypes;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "types",
    description = "Print the TypeScript types of an application's actors, for tern-client.")
final class TypesCommand implements Callable<Integer> {
  @Option(
      names = "--app",
      paramLabel = "JAR",
      description =
          "Describe this jar's actors instead of the Lanternfall sample. A Maven project's folder is built first. May be repeated.")
  List<Path> apps = new ArrayList<>();

  @Option(names = "--openapi", description = "Print their OpenAPI description instead.")
  boolean openApi;

  /** With no application, the sample's. */
  static Catalog catalogOf(List<Path> apps) {
    List<Path> jars = Project.jarsOf(apps);
    return AppScanner.loadOnly(jars.isEmpty() ? List.of(ClusterSpec.appOf(Player.class)) : jars);
  }

  @Override
  public Integer call() {
    try {
      Catalog catalog = catalogOf(apps);
      System.out.print(openApi ? OpenApi.of(catalog) : TypeScriptTypes.of(catalog));
      return ExitCode.OK;
    } catch (BadConfig e) {
      System.err.println(e.getMessage());
      return ExitCode.SOFTWARE;
    }
  }
}
