package dev.tern.cli;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "init",
    description =
        "Found the store of a new region, and with the first one the cluster. It is harmless where there is one.",
    sortOptions = false)
final class InitCommand implements Callable<Integer> {
  @Option(
      names = "--url",
      required = true,
      paramLabel = "URL",
      description =
          "The HTTP address of the first of a region's store.founders; once for each region. A token is taken from $TERN_TOKEN.")
  List<URI> urls = new ArrayList<>();

  @Mixin AuthorityOption authority;

  @Option(names = "--wait-s", description = "How long to keep trying (default: ${DEFAULT-VALUE}).")
  int waitS = 120;

  @Spec CommandSpec command;

  @Override
  public Integer call() throws InterruptedException {
    new AdminSteps(
            "/v1/admin/init", Duration.ofSeconds(waitS), command.commandLine().getOut()::println)
        .follow(urls.stream().map(url -> authority.reach(url)).toList());
    return 0;
  }
}
