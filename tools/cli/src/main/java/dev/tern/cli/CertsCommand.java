package dev.tern.cli;

import dev.tern.server.security.CertificateAuthority;
import dev.tern.server.security.TokenIssuer;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "certs",
    description = {
      "Make certificates for nodes, and a key that signs tokens.",
      "The first run makes the cluster's authority. Run it again to add a node or to renew one."
    },
    sortOptions = false)
final class CertsCommand implements Runnable {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "Where the files go. Keep this folder secret.")
  Path dir;

  @Option(
      names = "--cluster",
      paramLabel = "NAME",
      description = "The cluster's name, as in its configuration (default: ${DEFAULT-VALUE}).")
  String cluster = "tern";

  @Option(
      names = "--days",
      paramLabel = "N",
      description = "How long the certificates last (default: ${DEFAULT-VALUE}).")
  int days = 365;

  @Option(
      names = "--rotate-token-key",
      description = "Sign tokens with a new key from now on. The older keys are still trusted.")
  boolean rotate;

  @Option(
      names = "--retire-token-keys",
      description = "Stop trusting all token keys but the newest.")
  boolean retire;

  @Parameters(
      paramLabel = "NODE=HOST[,HOST...]",
      description = "A node, and every name and IP address by which it is reached.")
  List<String> nodes = new ArrayList<>();

  @Spec CommandSpec command;

  @Override
  public void run() {
    if (days < 1 || !nodes.stream().allMatch(it -> it.matches("[^=]+=[^=,]+(,[^=,]+)*"))) {
      throw wrong("Give each node as NODE=HOST, such as virginia-1=10.0.0.1, and 1 day or more.");
    }
    if (nodes.isEmpty() && !rotate && !retire) {
      throw wrong("Name at least one node, such as virginia-1=10.0.0.1.");
    }
    try {
      make(command.commandLine().getOut());
    } catch (IllegalArgumentException | UncheckedIOException e) {
      throw wrong(String.valueOf(e.getMessage()));
    }
  }

  private void make(PrintWriter out) {
    CertificateAuthority authority = new CertificateAuthority(dir, cluster);
    TokenIssuer mint = new TokenIssuer(dir);
    if (rotate || !mint.hasKey()) {
      mint.rotate();
    }
    if (retire) {
      mint.retire();
    }
    for (String entry : nodes) {
      String node = entry.substring(0, entry.indexOf('='));
      List<String> hosts = List.of(entry.substring(node.length() + 1).split(","));
      authority.issue(node, hosts, Duration.ofDays(days));
      out.printf(
          """
          # Give %s these four files, and no others.
          [security]
          authority = "%s"
          certificate = "%s"
          key = "%s"
          token_keys = "%s"

          """,
          node,
          authority.certificate(),
          authority.certificateOf(node),
          authority.keyOf(node),
          mint.publicKeys());
    }
    if (rotate || retire) {
      out.println("# Copy " + mint.publicKeys() + " to every node. They read it within a second.");
    }
  }

  private ParameterException wrong(String reason) {
    return new ParameterException(command.commandLine(), reason);
  }
}
