package dev.tern.cli;

import dev.tern.api.Identity;
import dev.tern.local.Credentials;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalClusterException;
import dev.tern.server.security.TokenIssuer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "token",
    description = "Print a signed token, for development or for an operator.",
    sortOptions = false)
final class TokenCommand implements Runnable {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "The folder of a secured local cluster, or of 'tern certs'.")
  Path dir;

  @Parameters(paramLabel = "SUBJECT", description = "Whom the token names, such as a player.")
  String subject;

  @Option(
      names = "--role",
      paramLabel = "ROLE",
      description = "admin, service, observer, or one that your rules name. May be repeated.")
  Set<String> roles = new HashSet<>();

  @Option(
      names = "--exact-subject",
      description =
          "Leave out the 'tern:' that keeps an admin, service or observer apart from any player.")
  boolean exactSubject;

  @Option(names = "--claim", paramLabel = "NAME=VALUE", description = "May be repeated.")
  Map<String, String> claims = new HashMap<>();

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "How long the token lasts (default: ${DEFAULT-VALUE}).")
  long seconds = 3600;

  @Option(
      names = "--cluster",
      paramLabel = "NAME",
      description =
          "The token's audience, unless the cluster is local (default: ${DEFAULT-VALUE}).")
  String cluster = "tern";

  @Spec CommandSpec command;

  @Override
  public void run() {
    Credentials credentials =
        LocalCluster.exists(dir)
            ? LocalCluster.open(dir).credentials()
            : new Credentials(dir, cluster);
    if (credentials == null) {
      throw new LocalClusterException(
          "The cluster in " + dir + " asks for no token. Start a new one with 'tern up --secure'.");
    }
    try {
      Identity named = new Identity(subject, roles, claims);
      Identity identity = exactSubject ? named : TokenIssuer.apartFromPlayers(named);
      command
          .commandLine()
          .getOut()
          .println(credentials.token(identity, Duration.ofSeconds(seconds)));
    } catch (IllegalArgumentException e) {
      throw new ParameterException(command.commandLine(), e.getMessage());
    }
  }
}
