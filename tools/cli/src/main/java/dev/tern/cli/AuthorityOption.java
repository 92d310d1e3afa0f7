package dev.tern.cli;

import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --authority} of each command that can reach a node by its URL. */
final class AuthorityOption {
  @Option(
      names = "--authority",
      paramLabel = "PEM",
      description = "The certificate that vouches for the node at --url.")
  @Nullable Path pem;

  NodeHttp reach(URI url) {
    return NodeHttp.at(url, pem);
  }
}
