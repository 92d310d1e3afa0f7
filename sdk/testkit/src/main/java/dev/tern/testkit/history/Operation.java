package dev.tern.testkit.history;

import dev.tern.api.spi.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One call by one client, and all that it heard. */
public final class Operation {
  private final ProbedActor subject;
  private final Intent intent;
  private final String region;
  private final long startNanos;
  private final List<ObservedAnswer> heard = new ArrayList<>(2);
  private String sentFrom;
  private int attempts;
  private boolean byTask;
  private boolean named;
  private boolean attemptFailed;
  private long toldVersion;
  private boolean copyWasBehind;
  private boolean copyWasDormant;
  private int stream;

  public Operation(ProbedActor subject, Intent intent, String region, long startNanos) {
    this.subject = subject;
    this.intent = intent;
    this.region = region;
    this.sentFrom = region;
    this.startNanos = startNanos;
  }

  public ProbedActor subject() {
    return subject;
  }

  public Intent intent() {
    return intent;
  }

  public String region() {
    return region;
  }

  /** The region from which the call was first sent: its client's, or where its task ran. */
  public String sentFrom() {
    return sentFrom;
  }

  public void markSentFrom(String taskRegion) {
    sentFrom = taskRegion;
  }

  public long startNanos() {
    return startNanos;
  }

  public List<ObservedAnswer> heard() {
    return heard;
  }

  /** How many attempts were sent, or 0 if a task made the call. */
  public int attempts() {
    return attempts;
  }

  /** Whether a task made the call, so that what it heard is the task's answer. */
  public boolean byTask() {
    return byTask;
  }

  public void markByTask() {
    byTask = true;
  }

  /** Whether it bore an idempotency key. */
  public boolean named() {
    return named;
  }

  public void markNamed() {
    named = true;
  }

  /** Names the client or socket in whose order it was submitted, or is 0 if it has no order. */
  public int stream() {
    return stream;
  }

  public void markStream(int number) {
    stream = number;
  }

  /** Notes the highest version of the actor that the client had been told when this began. */
  public void markTold(long version) {
    toldVersion = version;
  }

  /** Notes that an attempt was given confirmed state. */
  public void markServed(long version) {
    copyWasBehind = version < toldVersion;
  }

  /** Whether the last state that an attempt was given is older than its client had been told. */
  public boolean copyWasBehind() {
    return copyWasBehind;
  }

  /** Whether its region's copy was dormant when it began, or when it was first answered. */
  public boolean copyWasDormant() {
    return copyWasDormant;
  }

  public void markCopyDormant() {
    copyWasDormant = true;
  }

  /** Whether some attempt was refused, in doubt or unanswered, whatever its client then heard. */
  public boolean attemptFailed() {
    return attemptFailed;
  }

  public void markAttemptFailed() {
    attemptFailed = true;
  }

  public void countAttempt() {
    attempts++;
  }

  /** The first answer of a kind. */
  public Optional<ObservedAnswer> heard(Class<? extends Answer> kind) {
    for (ObservedAnswer it : heard) {
      if (kind.isInstance(it.answer())) {
        return Optional.of(it);
      }
    }
    return Optional.empty();
  }

  /** Whether its listener is owed nothing more. */
  public boolean ended() {
    return !heard.isEmpty()
        && !(intent instanceof Intent.Append
            && heard.getLast().answer() instanceof Answer.Tentative);
  }

  @Override
  public String toString() {
    return "%s on %s from %s at %s ms (%d attempts), which heard %s"
        .formatted(intent, subject, region, startNanos / 1e6, attempts, heard);
  }
}
