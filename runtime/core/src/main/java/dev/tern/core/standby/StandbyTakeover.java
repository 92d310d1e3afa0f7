package dev.tern.core.standby;

import dev.tern.core.directory.Standby;
import dev.tern.core.port.Result;
import dev.tern.core.standby.StandbyHeader.Role;
import dev.tern.core.store.LogVector;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to make a standby's groups the region's store, at the furthest consistent cut. It may
 * be cut short anywhere and made again, even beside another, and always finds the same cut.
 */
public final class StandbyTakeover {
  /** A page of the spare's tail that has been asked for. */
  private static final class Page {
    private @Nullable LogSpan span;
    private Consumer<LogSpan> taker = it -> span = it;

    void arrived(LogSpan it) {
      taker.accept(it);
    }

    void then(Consumer<LogSpan> next) {
      if (span instanceof LogSpan it) {
        next.accept(it);
      } else {
        taker = next;
      }
    }
  }

  private final Standby plan;
  private final StandbyLink link;
  private final Consumer<Result<LogVector>> done;
  private LogVector ends;
  private boolean ended;

  /** {@code done} is told once how much was held of each group, or why this attempt failed. */
  public StandbyTakeover(Standby plan, StandbyLink link, Consumer<Result<LogVector>> done) {
    this.plan = plan;
    this.link = link;
    this.done = done;
    this.ends = plan.start();
  }

  /**
   * Finds out whether every group of the standby and the spare answers and has kept its part, and
   * changes nothing.
   */
  public void rehearse() {
    inEachGroup(this::rehearse, this::succeed);
  }

  /**
   * The standby is asked again after the spare, since a region that runs may feed both meanwhile.
   */
  private void rehearse(int group, Runnable next) {
    StandbyRequest look = new StandbyRequest.Ask();
    askBoth(
        group,
        look,
        (_, spare) ->
            ask(
                plan.region(),
                group,
                look,
                standby -> {
                  if (standby.header().through().position() < spare.settled()) {
                    failForGap(group);
                  } else {
                    next.run();
                  }
                }));
  }

  /** The directory must say {@link Standby.Phase#PROMOTING} by now, since no seal is undone. */
  public void run() {
    inEachGroup(this::seal, () -> inEachGroup(this::takeOver, this::succeed));
  }

  /**
   * Only seals one group, and gives the standby what the spare holds of it. A promotion can still
   * follow, and then needs no spare.
   */
  void gather(int group) {
    seal(group, this::succeed);
  }

  private void seal(int group, Runnable next) {
    askBoth(
        group,
        new StandbyRequest.Seal(),
        (standby, spare) -> addTail(group, standby, spare.through(), next));
  }

  private void askBoth(
      int group, StandbyRequest request, BiConsumer<StandbyHeader, StandbyHeader> then) {
    ask(
        plan.region(),
        group,
        request,
        reply -> {
          StandbyHeader standby = reply.header();
          if (standby.term() != plan.term()
              || (standby.role() != Role.STANDBY && standby.role() != Role.PROMOTED)) {
            fail("the standby has no current copy of store group " + group, true);
          } else if (!plan.hasSpare() || standby.role() == Role.PROMOTED) {
            then.accept(standby, StandbyHeader.EMPTY);
          } else {
            ask(
                plan.spare(),
                group,
                request,
                spare -> {
                  // A plan counts on a spare only once each of its groups has taken that role.
                  if (spare.header().role() == Role.SPARE) {
                    then.accept(standby, ifCurrent(spare.header()));
                  } else {
                    fail("the spare has lost what it kept of store group " + group, true);
                  }
                });
          }
        });
  }

  private StandbyHeader ifCurrent(StandbyHeader spare) {
    return spare.term() == plan.term() ? spare : StandbyHeader.EMPTY;
  }

  /** Whether a promotion gives the standby what the spare holds beyond it. */
  public static boolean goesOnFrom(LogPoint spare, LogPoint standby) {
    // A group that went back while its standby was away has fed the spare another history.
    return spare.position() > standby.position()
        && !spare.history().lacks(standby.position(), standby.history());
  }

  private void addTail(int group, StandbyHeader standby, LogPoint spareEnd, Runnable next) {
    if (goesOnFrom(spareEnd, standby.through())) {
      addPages(
          group,
          standby.through().position(),
          readPage(group, standby.through().position()),
          spareEnd,
          next);
    } else {
      ends = ends.raised(group, standby.through().position(), standby.through().history());
      next.run();
    }
  }

  /** Each page is read while the one before is added. */
  private void addPages(int group, long end, Page page, LogPoint spareEnd, Runnable next) {
    page.then(
        span -> {
          long pageEnd = span.through().position();
          Page following =
              pageEnd > end && pageEnd < spareEnd.position() ? readPage(group, pageEnd) : null;
          ask(
              plan.region(),
              group,
              new StandbyRequest.AddTail(span),
              reply -> {
                LogPoint held = reply.header().through();
                if (held.position() <= end) {
                  failForGap(group);
                } else if (following != null
                    && held.position() == pageEnd
                    && goesOnFrom(spareEnd, held)) {
                  addPages(group, pageEnd, following, spareEnd, next);
                } else {
                  addTail(group, reply.header(), spareEnd, next);
                }
              });
        });
  }

  private Page readPage(int group, long after) {
    Page page = new Page();
    ask(
        plan.spare(),
        group,
        new StandbyRequest.ReadTail(after),
        reply -> page.arrived(reply.tail()));
    return page;
  }

  private void takeOver(int group, Runnable next) {
    ask(
        plan.region(),
        group,
        new StandbyRequest.TakeOver(ends),
        reply -> {
          StandbyHeader header = reply.header();
          if (header.role() == Role.PROMOTED) {
            next.run();
          } else if (header.role() == Role.STANDBY && header.sealed()) {
            takeOver(group, next);
          } else {
            fail("the standby has lost its copy of store group " + group, true);
          }
        });
  }

  private void inEachGroup(BiConsumer<Integer, Runnable> step, Runnable then) {
    int[] left = {plan.allGroups()};
    for (int group = 0; group < plan.allGroups(); group++) {
      step.accept(
          group,
          () -> {
            if (--left[0] == 0) {
              then.run();
            }
          });
    }
  }

  private void ask(int holder, int group, StandbyRequest request, Consumer<StandbyReply> then) {
    link.request(
        holder,
        group,
        request,
        result -> {
          if (result instanceof Result.Failed<StandbyReply>(String reason, boolean forGood)) {
            String who = holder == plan.region() ? "standby" : "spare";
            fail("the " + who + " does not answer: " + reason, forGood);
          } else if (!ended && result instanceof Result.Ok<StandbyReply>(StandbyReply reply)) {
            then.accept(reply);
          }
        });
  }

  private void failForGap(int group) {
    fail("the standby has lost part of its copy of store group " + group, true);
  }

  private void succeed() {
    ended = true;
    done.accept(new Result.Ok<>(ends));
  }

  private void fail(String reason, boolean forGood) {
    if (!ended) {
      ended = true;
      done.accept(new Result.Failed<>(reason, forGood));
    }
  }
}
