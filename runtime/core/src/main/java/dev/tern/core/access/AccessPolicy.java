package dev.tern.core.access;

import dev.tern.api.Forbidden;
import dev.tern.api.Identity;
import dev.tern.api.Interceptor;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Answer.Flaw;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.RunStopped;
import dev.tern.core.AbsentUpdate;
import dev.tern.core.ActorId;
import dev.tern.core.call.Role;
import dev.tern.core.schema.Catalog;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Judges calls: by the caller's pass, then the rules, then the application's interceptors. */
public record AccessPolicy(Catalog catalog, List<AccessRule> rules, RenamedKeys renamedKeys) {
  public static final Answer.Invalid INTERNAL =
      new Answer.Invalid(
          Flaw.FORBIDDEN, "the method is @Internal, so only the application's actors may call it");

  public static final Answer.Invalid LAPSED =
      new Answer.Invalid(
          Flaw.UNAUTHENTICATED, "the token has expired, or its key was withdrawn; get a new one");

  static final Answer.Invalid INTERCEPTOR_STOPPED =
      new Answer.Invalid(Flaw.FORBIDDEN, "an interceptor failed to end; see the node's log");

  private static final Logger LOG = LoggerFactory.getLogger(AccessPolicy.class);

  public AccessPolicy(Catalog catalog, List<AccessRule> rules) {
    this(catalog, rules, RenamedKeys.NONE);
  }

  /** Why a call or a watch may not go on, or null if it may. */
  public Answer.@Nullable Invalid objection(
      VerifiedToken pass,
      ActorMethod method,
      String key,
      byte[] arguments,
      boolean moves,
      long wallMs) {
    Answer.Invalid objection = objectionWhateverTheArguments(pass, method, key, moves, wallMs);
    return objection != null || !intercepts()
        ? objection
        : intercept(new InterceptedCall(pass.identity(), method, key, arguments));
  }

  /** The part of {@link #objection} to ask before any work is spent on the arguments. */
  public Answer.@Nullable Invalid objectionWhateverTheArguments(
      VerifiedToken pass, ActorMethod method, String key, boolean moves, long wallMs) {
    Answer.Invalid objection = objectionOfRules(pass, method, key, wallMs);
    return objection == null && moves ? objectionToMove(pass.identity(), method, key) : objection;
  }

  /**
   * As {@link #objection}, for asking after a receipt. Anyone can make one up, and asking writes to
   * the actor's copy, so the right to read is not enough.
   */
  Answer.@Nullable Invalid objectionToInquiry(
      VerifiedToken pass, ActorMethod method, String key, long wallMs) {
    // No rule can name an update that the build lacks.
    if (method instanceof AbsentUpdate
        && pass.validAt(wallMs)
        && rules.stream().anyMatch(rule -> rule.mayHaveAllowed(pass.identity(), method, key))) {
      return null;
    }
    return method.kind() == ActorMethod.Kind.UPDATE
        ? objectionOfRules(pass, method, key, wallMs)
        : new Answer.Invalid(
            Flaw.MALFORMED, "no update has this receipt; pass it exactly as it was issued");
  }

  private Answer.@Nullable Invalid objectionOfRules(
      VerifiedToken pass, ActorMethod method, String key, long wallMs) {
    if (!pass.validAt(wallMs)) {
      return LAPSED;
    }
    if (method.isInternal()) {
      return INTERNAL;
    }
    return allows(pass.identity(), method, key)
        ? null
        : new Answer.Invalid(
            Flaw.FORBIDDEN,
            "no rule lets %s call %s.%s with this key; use another token, or %s"
                .formatted(
                    pass.identity(),
                    method.type().name(),
                    method.name(),
                    method.kind() == ActorMethod.Kind.TASK
                        ? "name it in security.rules, where \"*\" leaves out tasks"
                        : "add to security.rules"));
  }

  private Answer.@Nullable Invalid objectionToMove(
      Identity caller, ActorMethod method, String key) {
    return Role.SERVICE.isHeldBy(caller)
            || rules.stream().anyMatch(rule -> rule.allowsMove(caller, method, key))
        ? null
        : new Answer.Invalid(
            Flaw.FORBIDDEN,
            "no rule lets %s move this %s; call it where it is, or add %s to a rule's methods"
                .formatted(caller, method.type().name(), AccessRule.MOVE));
  }

  boolean allowsAnUpdate(Identity caller, ActorId actor) {
    ActorType<?> type = catalog.type(actor.type());
    return type != null
        && type.methods().stream()
            .anyMatch(
                it ->
                    it.kind() == ActorMethod.Kind.UPDATE
                        && !it.isInternal()
                        && allows(caller, it, actor.key()));
  }

  public boolean intercepts() {
    return !catalog.interceptors().isEmpty();
  }

  private boolean allows(Identity caller, ActorMethod method, String key) {
    if (Role.SERVICE.isHeldBy(caller)) {
      return true;
    }
    for (AccessRule rule : rules) {
      if (rule.allows(caller, method, key)) {
        return true;
      }
    }
    return false;
  }

  static Answer.Invalid unfitArguments(Malformed flaw) {
    return new Answer.Invalid(
        Flaw.MALFORMED, "the arguments do not fit the method: " + flaw.getMessage());
  }

  private Answer.@Nullable Invalid intercept(InterceptedCall call) {
    try {
      for (Interceptor interceptor : catalog.interceptors()) {
        interceptor.intercept(call);
      }
      return null;
    } catch (Forbidden e) {
      return new Answer.Invalid(Flaw.FORBIDDEN, String.valueOf(e.getMessage()));
    } catch (Malformed e) {
      return unfitArguments(e);
    } catch (RuntimeException | Error e) {
      LOG.error("An interceptor failed on {}.{}, which is stopped", call.actor(), call.method(), e);
      return e instanceof RunStopped
          ? INTERCEPTOR_STOPPED
          : new Answer.Invalid(Flaw.FORBIDDEN, "an interceptor failed; see the node's log");
    }
  }
}
