package dev.tern.api;

import java.util.Map;
import java.util.Set;

/**
 * Who is calling, as their token says.
 *
 * @param subject the token's {@code sub}; empty only for {@link #ANONYMOUS}
 * @param roles the token's {@code roles}
 * @param claims those of the token's claims that are text, numbers or booleans, as text
 */
public record Identity(String subject, Set<String> roles, Map<String, String> claims) {
  /** Every caller of a cluster that asks for no credentials. */
  public static final Identity ANONYMOUS = new Identity("", Set.of(), Map.of());

  public Identity {
    roles = Set.copyOf(roles);
    claims = Map.copyOf(claims);
  }

  public static Identity of(String subject, String... roles) {
    return new Identity(subject, Set.of(roles), Map.of());
  }

  public boolean isAnonymous() {
    return subject.isEmpty();
  }

  public boolean hasRole(String role) {
    return roles.contains(role);
  }

  /** Leaves out the claims, which may be personal. */
  @Override
  public String toString() {
    return isAnonymous() ? "anonymous" : subject;
  }
}
