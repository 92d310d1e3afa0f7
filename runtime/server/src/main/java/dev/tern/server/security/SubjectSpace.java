package dev.tern.server.security;

import dev.tern.server.config.IssuerConfig;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The subjects that one issuer may give: those that begin with its prefix, and not with the longer
 * prefix of another, or of the operators' own services.
 */
record SubjectSpace(String prefix, List<String> longerPrefixes) {
  /** The operators' keys name any subject in full. */
  static final SubjectSpace ALL = new SubjectSpace("", List.of());

  static final String OF_OPERATORS = "tern:";

  static SubjectSpace of(IssuerConfig issuer, List<IssuerConfig> all) {
    String prefix = issuer.subjectPrefixAmong(all);
    return new SubjectSpace(
        prefix,
        Stream.concat(Stream.of(OF_OPERATORS), all.stream().map(it -> it.subjectPrefixAmong(all)))
            .filter(it -> it.length() > prefix.length())
            .toList());
  }

  /** The subject of a token with this {@code sub}, or null if that would be another issuer's. */
  @Nullable String subjectOf(String sub) {
    String subject = prefix + sub;
    return longerPrefixes.stream().anyMatch(subject::startsWith) ? null : subject;
  }
}
