package dev.tern.core.standby;

import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A leader's pipeline of entries to the standby or to the spare, under one term. */
final class HolderFeed {
  static final int SPAN_BYTES = 1 << 20;
  private static final int WINDOW_REQUESTS = 64;
  private static final int RETRY_MS = 100;

  /** A holder that has taken a piece of a run within so long is advancing. */
  private static final int PIECE_COUNTS_MS = 1500;

  /** How a standby is sent runs. A spare takes none, since a promotion reads it page by page. */
  record Runs(
      CatchUpReader reader, BiConsumer<StandbyRequest, Consumer<Result<StandbyReply>>> sender) {}

  private final Loop loop;
  private final ShippedLog log;
  private final ColdStartHold hold;
  private final BiConsumer<LogSpan, Consumer<Result<StandbyReply>>> sender;
  private final Predicate<StandbyHeader> counts;
  private final Runnable advanced;
  private final @Nullable Runs runs;
  private final AnswerTimes answers = new AnswerTimes();
  private LagGauge lag;

  /** What the holder has said that it holds, or null before it has. */
  private @Nullable LogPoint held;

  private long sent;
  private long bytesInFlight;
  private int requestsInFlight;

  /** Counts the times that sending has gone back to what is held. */
  private int round;

  /** While it is set, one empty request at a time asks where to go on. */
  private boolean probing = true;

  private boolean outOfLog;
  private boolean wentBack;
  private long sentAtMs;
  private long heardAtMs;
  private long pieceTakenAtMs = Long.MIN_VALUE;

  /** {@code counts} says whether an answer is of a holder that is fit to be fed. */
  HolderFeed(
      Loop loop,
      ShippedLog log,
      ColdStartHold hold,
      @Nullable Runs runs,
      BiConsumer<LogSpan, Consumer<Result<StandbyReply>>> sender,
      Predicate<StandbyHeader> counts,
      Runnable advanced) {
    this.loop = loop;
    this.log = log;
    this.hold = hold;
    this.runs = runs;
    this.sender = sender;
    this.counts = counts;
    this.advanced = advanced;
    this.lag = new LagGauge(loop);
    this.sentAtMs = loop.millis() - Shipper.BEAT_MS;
    this.heardAtMs = loop.millis();
  }

  boolean known() {
    return held != null;
  }

  LogPoint held() {
    return held == null ? LogPoint.START : held;
  }

  /** How far it will hold the log if all that is on its way arrives. */
  long sentThrough() {
    return sent;
  }

  /** Whether the holder needs entries that the log no longer has. */
  boolean outOfLog() {
    return outOfLog;
  }

  /** Whether the holder has lost something that it had said it held, as on an old or empty disk. */
  boolean wentBack() {
    return wentBack;
  }

  long silentMs() {
    return loop.millis() - heardAtMs - 2 * Shipper.BEAT_MS;
  }

  long lagMs() {
    return Math.max(silentMs(), hold.holds() ? 0 : lag.read(log.end(), held().position()));
  }

  /** Whether its last request failed, or it has yet to answer any. */
  boolean isAway() {
    return probing;
  }

  /** Whether the holder advances within a run, though what it holds does not. */
  boolean isTakingRun() {
    return pieceTakenAtMs > loop.millis() - PIECE_COUNTS_MS;
  }

  AnswerTimes answers() {
    return answers;
  }

  /** Sends what the holder lacks, until so much is on its way. */
  void feed(int windowBytes) {
    if (runs != null && known()) {
      runs.reader().follow(sent, lagMs(), hasRoom(windowBytes));
    }
    boolean more = true;
    while (more && hasRoom(windowBytes)) {
      more =
          (runs != null && runs.reader().runAfter(sent) instanceof PrunedRun run)
              ? sendPiece(runs, run)
              : sendPlain(windowBytes);
    }
  }

  private boolean hasRoom(int windowBytes) {
    return !probing
        && sent < log.end()
        && bytesInFlight < windowBytes
        && requestsInFlight < WINDOW_REQUESTS;
  }

  /** Returns whether it did, as does the next. */
  private boolean sendPlain(int windowBytes) {
    if (runs != null && bytesInFlight >= runs.reader().plainWindow(windowBytes)) {
      return false;
    }
    LogSpan span = log.read(sent, SPAN_BYTES);
    outOfLog = span == null;
    if (span == null || !hold.lets(span)) {
      return false;
    }
    if (runs != null) {
      runs.reader().sentPlain(span.sizeBytes());
    }
    sent = span.through().position();
    send(span);
    return true;
  }

  private boolean sendPiece(Runs by, PrunedRun run) {
    outOfLog = false;
    if (!hold.lets(run.whole())) {
      return false;
    }
    StandbyRequest.Piece piece = run.next(sent);
    long through = piece.span().through().position();
    sent = piece.last() ? through : sent;
    if (piece.first() && piece.last()) {
      send(piece.span()); // It then need not be written twice.
    } else {
      send(
          piece.span(),
          done -> by.sender().accept(piece, done),
          header -> tookPiece(header, piece));
    }
    return true;
  }

  private boolean tookPiece(StandbyHeader header, StandbyRequest.Piece piece) {
    long through = piece.span().through().position();
    boolean taken =
        held().position() >= through
            || (header.staged() instanceof StandbyHeader.Staged it
                && it.run() == piece.run()
                && it.through() >= through);
    pieceTakenAtMs = taken ? loop.millis() : pieceTakenAtMs;
    return taken;
  }

  /** Whether it is out of log, and all that was sent has been answered. */
  boolean stuck() {
    return outOfLog && !probing && sent == held().position();
  }

  /** Sends entries that the log no longer has, if they are still the next. */
  void relay(LogSpan span) {
    if (stuck() && span.after() == sent) {
      sent = span.through().position();
      send(span);
    }
  }

  /** Sends a request with no entries, unless any has left within so long. */
  void beat(long everyMs) {
    long quietMs = loop.millis() - sentAtMs;
    if (probing
        ? requestsInFlight == 0 && quietMs >= RETRY_MS
        : requestsInFlight < WINDOW_REQUESTS && quietMs >= everyMs) {
      send(LogSpan.emptyAt(held()));
    }
  }

  private void send(LogSpan span) {
    long through = span.through().position();
    send(span, done -> sender.accept(span, done), _ -> held().position() >= through);
  }

  private void send(
      LogSpan span,
      Consumer<Consumer<Result<StandbyReply>>> request,
      Predicate<StandbyHeader> took) {
    int sentInRound = round;
    long heldBefore = held().position();
    long bytes = span.sizeBytes();
    bytesInFlight += bytes;
    requestsInFlight++;
    long leftAtMs = loop.millis();
    sentAtMs = leftAtMs;
    answers.sent(leftAtMs);
    request.accept(
        result -> {
          bytesInFlight -= bytes;
          requestsInFlight -= sentInRound == round ? 1 : 0;
          wentBack |=
              result instanceof Result.Ok<StandbyReply>(StandbyReply reply)
                  && reply.header().through().position() < heldBefore;
          StandbyHeader header = heard(result);
          boolean taken = header != null && took.test(header);
          answers.ended(leftAtMs, result instanceof Result.Ok, loop.millis());
          if (runs != null && header != null) {
            runs.reader().heard(header, probing && sentInRound == round);
          }
          if (sentInRound == round) {
            if (runs != null && header == null && !probing) {
              runs.reader().lostTouch();
            }
            probing = !taken;
            if (!taken) {
              round++;
              requestsInFlight = 0;
              sent = held().position();
            }
          }
          advanced.run();
        });
  }

  /** Returns how the holder stands, if the answer counts. */
  private @Nullable StandbyHeader heard(Result<StandbyReply> result) {
    if (!(result instanceof Result.Ok<StandbyReply>(StandbyReply reply))
        || !counts.test(reply.header())) {
      return null;
    }
    if (held == null) {
      lag = new LagGauge(loop); // The wait for a fill does not make it late.
    }
    LogPoint through = reply.header().through();
    if (through.position() >= held().position()) {
      outOfLog &= through.position() == held().position();
      held = through;
      sent = Math.max(sent, through.position());
    }
    heardAtMs = loop.millis();
    return reply.header();
  }
}
