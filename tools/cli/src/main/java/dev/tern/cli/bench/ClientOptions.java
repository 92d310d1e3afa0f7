package dev.tern.cli.bench;

import java.time.Duration;
import picocli.CommandLine.Option;

/** How a generator's clients send. */
final class ClientOptions {
  @Option(
      names = "--lanes",
      paramLabel = "N",
      description = "Clients, each a thread, for each region (default: by the rate).")
  int lanes;

  @Option(
      names = "--linger-us",
      paramLabel = "US",
      description =
          "The least time between a client's rounds of sending (default: ${DEFAULT-VALUE}).")
  long lingerUs = 2000;

  Duration linger() {
    return Duration.ofNanos(lingerUs * 1000);
  }
}
