package dev.tern.store.raft.standby;

import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.standby.LogPoint;
import dev.tern.core.standby.LogSpan;
import dev.tern.store.raft.machine.FillPage;
import dev.tern.store.raft.machine.FillState;
import dev.tern.store.raft.machine.FillStep;
import dev.tern.store.raft.wire.GroupView;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One leader's part in filling a standby's group, until that is whole or anything fails. It sends
 * the log as it grows, and pages of the rows at the very positions at which they were read. So it
 * needs no snapshot and little log, and the next attempt goes on where this one ended.
 */
final class StandbyFill {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyFill.class);
  private static final int SPAN_BYTES = 1 << 20;
  private static final int WINDOW_BYTES = 16 << 20;
  private static final int WINDOW_STEPS = 128;

  /** Keeps the pages to 30 MB/s, and leaves the group most of its time for its own entries. */
  private static final int PAGE_GAP_MS = 4;

  private static final int RETRY_MS = 200;

  private interface Reading<T> {
    T run() throws IOException;
  }

  private final Loop loop;
  private final LedGroup group;
  private final LeadersLog log;
  private final Executor reader;
  private final long term;
  private final BiConsumer<FillStep, Consumer<Result<FillState>>> standby;
  private @Nullable Runnable ended;
  private long sentThrough;
  private long takenThrough;
  private long bytesInFlight;
  private int stepsInFlight;

  StandbyFill(
      Loop loop,
      LedGroup group,
      LeadersLog log,
      Executor reader,
      long term,
      BiConsumer<FillStep, Consumer<Result<FillState>>> standby) {
    this.loop = loop;
    this.group = group;
    this.log = log;
    this.reader = reader;
    this.term = term;
    this.standby = standby;
  }

  void start(Runnable whenEnded) {
    ended = whenEnded;
    send(
        new FillStep.Look(),
        0,
        state -> {
          boolean resumable =
              state.term() == term
                  && state.at().position() <= log.end()
                  && state.at().equals(log.pointAt(state.at().position()));
          if (resumable) {
            goOn(state);
          } else {
            long floor = log.end();
            read(
                () -> FillStep.Start.of(group.machine()),
                it -> begin(it, Math.max(floor, it.index())));
          }
        });
  }

  long takenThrough() {
    return takenThrough;
  }

  void end() {
    if (ended != null) {
      loop.scheduleMs(RETRY_MS, ended);
      ended = null;
    }
  }

  private void begin(FillStep.Start start, long position) {
    if (log.end() < position) {
      later(() -> begin(start, position));
    } else if (log.pointAt(position) instanceof LogPoint at) {
      LOG.info("Filling the standby of {}", GroupView.nameOf(group.group()));
      send(
          new FillStep.Begin(term, at, start.shards(), start.moved()),
          0,
          expecting(at, FillPage.Place.START, this::goOn));
    } else {
      end();
    }
  }

  private void goOn(FillState state) {
    sentThrough = state.at().position();
    takenThrough = sentThrough;
    if (state.next().isEnd()) {
      end();
    } else {
      readPage(state.next());
    }
  }

  /**
   * The machine is not given the entries that name members, so the log may end beyond its index.
   */
  private void readPage(FillPage.Place from) {
    long floor = log.end();
    read(() -> FillPage.of(group.machine(), from), it -> sendPage(it, Math.max(floor, it.index())));
  }

  private void sendPage(FillPage page, long position) {
    while (log.end() >= position && bytesInFlight < WINDOW_BYTES && stepsInFlight < WINDOW_STEPS) {
      if (!(log.read(sentThrough, position, SPAN_BYTES) instanceof LogSpan span)) {
        end();
        return;
      }
      sentThrough = span.through().position();
      boolean reached = sentThrough == position;
      send(
          new FillStep.Advance(term, span, reached ? page : null),
          span.sizeBytes() + (reached ? page.sizeBytes() : 0),
          expecting(span.through(), reached ? page.next() : page.from(), this::taken));
      if (reached) {
        if (!page.next().isEnd()) {
          later(() -> readPage(page.next()));
        }
        return;
      }
    }
    later(() -> sendPage(page, position));
  }

  private void taken(FillState state) {
    takenThrough = state.at().position();
    if (state.next().isEnd()) {
      LOG.info("The standby of {} is filled", GroupView.nameOf(group.group()));
      end();
    }
  }

  private Consumer<FillState> expecting(
      LogPoint at, FillPage.Place next, Consumer<FillState> then) {
    return state -> {
      if (state.term() == term && state.at().equals(at) && state.next().isAt(next)) {
        then.accept(state);
      } else {
        end();
      }
    };
  }

  private void send(FillStep step, long bytes, Consumer<FillState> then) {
    bytesInFlight += bytes;
    stepsInFlight++;
    standby.accept(
        step,
        result -> {
          bytesInFlight -= bytes;
          stepsInFlight--;
          if (ended != null && result instanceof Result.Ok<FillState>(FillState state)) {
            then.accept(state);
          } else {
            end();
          }
        });
  }

  private <T> void read(Reading<T> reading, Consumer<T> then) {
    reader.execute(
        () -> {
          try {
            T found = reading.run();
            loop.execute(() -> unlessEnded(() -> then.accept(found)));
          } catch (IOException | RuntimeException e) {
            LOG.warn(
                "Cannot read {} for its standby: {}",
                GroupView.nameOf(group.group()),
                e.toString());
            loop.execute(this::end);
          }
        });
  }

  private void later(Runnable step) {
    loop.scheduleMs(PAGE_GAP_MS, () -> unlessEnded(step));
  }

  private void unlessEnded(Runnable step) {
    if (ended != null) {
      step.run();
    }
  }
}
