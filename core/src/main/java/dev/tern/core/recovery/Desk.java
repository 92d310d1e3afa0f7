package dev.tern.core.recovery;

import dev.tern.api.spi.Malformed;
import dev.tern.core.Catalog;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Result;
import dev.tern.core.shard.LetterHolds;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.Site;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Where one host takes the errands of an operator's commands. It does nothing between them. */
public final class Desk {
  /** A reader that has gone must not leave a shard recording its writes. */
  private static final int CAPTURE_PATIENCE_MS = 60_000;

  private static final Finding ENDED =
      new Finding.Trouble("the shard has changed hosts, or another command is reading it", false);

  private final Site site;
  private final Catalog catalog;
  private final IntFunction<@Nullable Contents> served;

  private final Map<Integer, Capture> captures = new HashMap<>();
  private final Map<Integer, Survey> surveys = new HashMap<>();

  /**
   * @param served gives a shard by its number, or null if it is not open on this host
   */
  public Desk(Site site, Catalog catalog, IntFunction<@Nullable Contents> served) {
    this.site = site;
    this.catalog = catalog;
    this.served = served;
  }

  public void receive(Peer from, RecoveryMessage message) {
    if (!(message instanceof RecoveryMessage.Request request)) {
      throw new Malformed("a host asks for no findings");
    }
    Consumer<Finding> answer =
        finding -> from.send(new RecoveryMessage.Reply(request.ticket(), finding));
    if (request.region() != RecoveryMessage.ANY_REGION
        && request.region() != site.cluster().region()) {
      answer.accept(new Finding.Trouble("the host is not in that region", false));
      return;
    }
    switch (request.errand()) {
      case Errand.Look _ -> look(answer);
      case Errand.Propose it -> propose(it.next(), answer);
      case Errand.Hold it ->
          enter(request.shard(), answer, contents -> hold(contents.shard(), it, answer));
      case Errand.Capture _ ->
          enter(request.shard(), answer, contents -> capture(contents.shard(), answer));
      case Errand.Survey it ->
          enter(request.shard(), answer, contents -> survey(contents, it, answer));
      case Errand.Turn it ->
          enter(request.shard(), answer, contents -> turn(contents.shard(), it, answer));
      case Errand.Install it ->
          enter(request.shard(), answer, contents -> install(contents.shard(), it, answer));
    }
  }

  /** A version that is already installed changes nothing, and is answered with the latest. */
  private void look(Consumer<Finding> answer) {
    propose(
        site.cluster().topology(),
        finding ->
            answer.accept(
                finding instanceof Finding.Outlook
                    ? finding
                    : new Finding.Outlook(site.cluster().topology())));
  }

  private void propose(Topology next, Consumer<Finding> answer) {
    site.directory()
        .propose(
            next,
            result ->
                answer.accept(
                    switch (result) {
                      case Result.Ok<Topology> it -> new Finding.Outlook(it.value());
                      case Result.Failed<Topology> it ->
                          new Finding.Trouble(
                              "the directory does not answer (" + it.reason() + ")", false);
                    }));
  }

  private void enter(int shard, Consumer<Finding> answer, Consumer<Contents> turn) {
    if (served.apply(shard) instanceof Contents contents) {
      contents.shard().run(() -> turn.accept(contents));
    } else if (site.cluster().owner(shard) instanceof Address owner) {
      answer.accept(new Finding.Elsewhere(owner));
    } else {
      answer.accept(new Finding.Trouble("the shard has no owner", false));
    }
  }

  private static void hold(Shard shard, Errand.Hold hold, Consumer<Finding> answer) {
    LetterHolds holds = shard.meta().letterHolds();
    boolean lapsed = hold.step() == Errand.Hold.Step.RENEW && !holds.renew(hold.backup());
    if (hold.step() == Errand.Hold.Step.BEGIN) {
      holds.begin(hold.backup());
    } else if (hold.step() == Errand.Hold.Step.END) {
      holds.end(hold.backup());
    }
    shard.afterCommit(() -> answer.accept(lapsed ? new Finding.Lapsed() : new Finding.Done()));
  }

  private void capture(Shard shard, Consumer<Finding> answer) {
    Capture capture = new Capture(shard);
    if (captures.put(shard.number(), capture) instanceof Capture earlier) {
      earlier.abandon("another backup is reading the shard");
    }
    capture.start(answer);
    site.loop().scheduleMs(CAPTURE_PATIENCE_MS, () -> expire(capture, 0));
  }

  private void expire(Capture capture, int pagesBefore) {
    int pages = capture.pagesAsked();
    if (pages > pagesBefore) {
      site.loop().scheduleMs(CAPTURE_PATIENCE_MS, () -> expire(capture, pages));
    } else {
      capture.abandon("the reader was away for too long");
      captures.remove(capture.shard.number(), capture);
    }
  }

  private void survey(Contents contents, Errand.Survey errand, Consumer<Finding> answer) {
    if (site.cluster().topology().version() < errand.topologyVersion()) {
      answer.accept(new Finding.Trouble("the host has not yet heard of the restore", false));
      return;
    }
    Survey survey = new Survey(contents, catalog, errand.era());
    if (survey.overtaken()) {
      answer.accept(Survey.OVERTAKEN);
      return;
    }
    surveys.put(contents.shard().number(), survey);
    survey.start(answer);
  }

  private void turn(Shard shard, Errand.Turn turn, Consumer<Finding> answer) {
    if (captures.get(shard.number()) instanceof Capture it && it.is(shard, turn.session())) {
      it.turn(turn.page(), answer);
    } else if (surveys.get(shard.number()) instanceof Survey it && it.is(shard, turn.session())) {
      it.turn(turn.page(), answer);
    } else {
      answer.accept(ENDED);
    }
  }

  private void install(Shard shard, Errand.Install install, Consumer<Finding> answer) {
    if (surveys.get(shard.number()) instanceof Survey it && it.is(shard, install.session())) {
      it.install(install.parcel(), answer);
    } else {
      answer.accept(ENDED);
    }
  }
}
