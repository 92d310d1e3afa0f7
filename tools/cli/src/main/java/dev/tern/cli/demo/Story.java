package dev.tern.cli.demo;

import static java.util.stream.Collectors.joining;

import dev.tern.api.View;
import dev.tern.cli.demo.NarratedCalls.Pending;
import dev.tern.cli.demo.Narrator.Mark;
import dev.tern.client.TernClient;
import dev.tern.lanternfall.Guild;
import dev.tern.lanternfall.GuildRef;
import dev.tern.lanternfall.MatchRef;
import dev.tern.lanternfall.Player.Item;
import dev.tern.lanternfall.PlayerRef;
import dev.tern.local.LocalCluster;
import dev.tern.local.TernCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Five friends in five regions, on the evening when one region's cable is cut. */
final class Story implements AutoCloseable {
  private static final List<String> NAMES = List.of("Ana", "Bo", "Cleo", "Devi", "Eli");
  private static final int LUCKY_SEAT = 7;
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final LocalCluster cluster;
  private final Narrator narrator;
  private final NarratedCalls stage;
  private final List<Gamer> gamers = new ArrayList<>();

  Story(LocalCluster cluster, Narrator narrator) {
    this.cluster = cluster;
    this.narrator = narrator;
    this.stage = new NarratedCalls(narrator);
  }

  /** Says whether every region ended with the same guild and lobby. */
  boolean tell() {
    startRegions();
    logIn();
    gather();
    Gamer inside = gamers.getLast();
    Gamer outside = gamers.getFirst();
    List<Pending> pending = playCutOff(inside);
    playOnOutside(outside, inside);
    heal(inside, outside, pending);
    return compareRegions();
  }

  private void startRegions() {
    narrator.chapter("Five regions start on this machine");
    narrator.line(
        cluster.nodes().size()
            + " nodes, each a process with its own disk. Round trips between regions, in ms:");
    List<String> regions = cluster.regions();
    narrator.aside(" ".repeat(9) + regions.stream().map("%11s"::formatted).collect(joining()));
    for (String from : regions) {
      narrator.line(
          "%-9s".formatted(from)
              + regions.stream()
                  .map(to -> "%11.0f".formatted(cluster.spec().rttMs(from, to)))
                  .collect(joining()));
    }
    long startNanos = System.nanoTime();
    cluster.up();
    for (String region : regions) {
      gamers.add(
          new Gamer(
              NAMES.get(gamers.size()),
              region,
              TernClient.builder().seeds(cluster.seeds(region)).connect()));
    }
    warmUp();
    narrator.aside(
        "Up, and warmed by a few unshown calls, after %.0f s."
            .formatted(NarratedCalls.msSince(startNanos) / 1e3));
  }

  /** A fresh JVM's first calls load classes and open connections, which is not what is on show. */
  private void warmUp() {
    var calls = new ArrayList<CompletableFuture<?>>();
    for (Gamer gamer : gamers) {
      for (int i = 0; i < 20; i++) {
        PlayerRef player = PlayerRef.of(gamer.tern(), "warm-" + gamer.region() + i);
        MatchRef match = MatchRef.of(gamer.tern(), gamer.tern().mintKey());
        GuildRef guild = GuildRef.of(gamer.tern(), "warm-" + i);
        calls.add(player.login().thenCompose(_ -> player.buy(Item.OIL)));
        calls.add(match.enter("warm").thenCompose(_ -> match.catchLantern("warm")));
        calls.add(guild.enlist("warm").thenCompose(_ -> guild.say("warm", "warm")));
      }
    }
    CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .join();
  }

  private void logIn() {
    narrator.chapter("Players log in");
    narrator.line(
        "An account exists once in the world. Its first use claims it for a region, over the long links.");
    for (Gamer gamer : gamers) {
      stage.call(
          gamer,
          "logs in",
          () -> gamer.account().moveHere().login(),
          profile -> profile.gold() + " gold");
    }
    narrator.aside("From then on it is saved in that region, and waits for no other.");
    for (Gamer gamer : gamers) {
      stage.call(gamer, "buys oil", () -> gamer.account().buy(Item.OIL), Story::gold);
    }
  }

  private void gather() {
    narrator.chapter("They gather in one guild");
    Gamer founder = gamers.get(2);
    narrator.line(
        "A guild or lobby has a copy in every region. These two are ordered in "
            + founder.region()
            + ".");
    stage.call(
        founder,
        "founds the guild",
        () -> founder.guild().enlist(founder.name()),
        count -> "member " + count);
    stage.call(
        founder,
        "opens the finals",
        () -> founder.lobby().takeSeat(founder.name(), 1),
        Story::seat);
    List<Gamer> others = gamers.stream().filter(gamer -> !gamer.equals(founder)).toList();
    others.stream()
        .map(gamer -> CompletableFuture.allOf(gamer.guild().members(), gamer.lobby().seats()))
        .toList()
        .forEach(CompletableFuture::join);

    narrator.aside(
        "The others look at both, then all enlist at once. Each sees their own action straight away ...");
    List<Pending> enlistments =
        others.stream()
            .map(
                gamer ->
                    stage.submit(
                        gamer,
                        "enlists",
                        () -> gamer.guild().tentatively().enlist(gamer.name()),
                        count -> "member " + count))
            .toList();
    narrator.aside("... and one round trip later learns their true place in the one order.");
    enlistments.forEach(stage::settle);
  }

  private List<Pending> playCutOff(Gamer who) {
    narrator.chapter("Every link to " + who.region() + " is cut");
    cluster.links().cutOff(who.region());
    narrator.line(
        who.name() + " plays on. What lives in " + who.region() + " is still saved for good.");
    stage.call(who, "buys a lantern", () -> who.account().buy(Item.LANTERN), Story::gold);
    MatchRef match = MatchRef.of(who.tern(), who.tern().mintKey());
    stage.call(who, "starts a match", () -> match.enter(who.name()), _ -> "");
    stage.call(
        who,
        "catches a lantern",
        () -> match.catchLantern(who.name()),
        points -> "score " + points);
    stage.call(
        who,
        "collects the prize",
        () -> match.payOut().thenCompose(_ -> who.account().gold()),
        Story::gold);

    narrator.aside("What is shared with the world still answers, tentatively.");
    return List.of(say(who, "anyone there?"), takeLuckySeat(who), say(who, "I got seat 7!"));
  }

  private void playOnOutside(Gamer who, Gamer cutOff) {
    narrator.aside(
        "The rest of the world plays on too, and " + who.name() + " wants the same seat.");
    stage.settle(takeLuckySeat(who));
    stage.settle(say(who, "seat 7 is mine"));

    narrator.aside(
        "An account is never in two places, so across the cut it is refused, not guessed at.");
    peek(who, cutOff);

    narrator.aside(
        "Each side sees what was confirmed before it lost touch, and then its own actions.");
    List.of(who, cutOff)
        .forEach(
            gamer ->
                narrator.line("%-9s  %s".formatted(gamer.region(), screen(gamer, View.TENTATIVE))));
  }

  private void heal(Gamer who, Gamer outside, List<Pending> pending) {
    narrator.chapter("The links heal");
    cluster.links().heal();
    narrator.line("Every tentative action gets its verdict. None is dropped in silence.");
    pending.forEach(stage::settle);
    narrator.aside(who.name() + " takes another seat, and the account can be reached again.");
    stage.settle(
        stage.submit(
            who,
            "takes any seat",
            () -> who.lobby().tentatively().takeAnySeat(who.name()),
            Story::seat));
    long startNanos = System.nanoTime();
    while (peek(outside, who) != Mark.CONFIRMED
        && NarratedCalls.msSince(startNanos) < PATIENCE.toMillis()) {
      LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
    }
  }

  private boolean compareRegions() {
    narrator.chapter("What each region's own copies now hold");
    long startNanos = System.nanoTime();
    List<String> screens = confirmedScreens();
    while (!allSame(screens) && NarratedCalls.msSince(startNanos) < PATIENCE.toMillis()) {
      LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      screens = confirmedScreens();
    }
    for (int i = 0; i < gamers.size(); i++) {
      narrator.line("%-9s  %s".formatted(gamers.get(i).region(), screens.get(i)));
    }
    narrator.aside(
        allSame(screens)
            ? "One order everywhere: nothing forked. For an actor of your own, run %s new hello"
                .formatted(TernCommand.NAME)
            : "The regions DISAGREE. That is a bug in Tern; please report it with this output.");
    return allSame(screens);
  }

  private Mark peek(Gamer who, Gamer other) {
    return stage.call(
        who,
        "looks at " + other.name() + "'s gold",
        () -> PlayerRef.of(who.tern(), other.name()).gold(),
        Story::gold);
  }

  private Pending say(Gamer who, String text) {
    return stage.submit(
        who,
        "says \"" + text + "\"",
        () -> who.guild().tentatively().say(who.name(), text),
        _ -> "");
  }

  private Pending takeLuckySeat(Gamer who) {
    return stage.submit(
        who,
        "takes seat " + LUCKY_SEAT,
        () -> who.lobby().tentatively().takeSeat(who.name(), LUCKY_SEAT),
        Story::seat);
  }

  private List<String> confirmedScreens() {
    return gamers.stream().map(gamer -> screen(gamer, View.CONFIRMED)).toList();
  }

  private static String screen(Gamer gamer, View view) {
    String seats =
        gamer.lobby().withView(view).seats().join().entrySet().stream()
            .map(seat -> seat.getKey() + ":" + seat.getValue())
            .collect(joining(" "));
    String chat =
        gamer.guild().withView(view).chat().join().stream()
            .map(Guild.Message::text)
            .collect(joining(" / "));
    return "seats " + seats + "   chat: " + chat;
  }

  private static boolean allSame(List<String> screens) {
    return screens.stream().distinct().count() == 1;
  }

  private static String gold(long amount) {
    return amount + " gold";
  }

  private static String seat(int number) {
    return "seat " + number;
  }

  @Override
  public void close() {
    gamers.forEach(gamer -> gamer.tern().close());
  }
}
