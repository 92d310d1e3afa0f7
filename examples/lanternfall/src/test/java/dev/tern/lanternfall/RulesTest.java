package dev.tern.lanternfall;

import static java.util.Collections.singletonMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import dev.tern.api.Forbidden;
import dev.tern.api.Identity;
import dev.tern.api.Invocation;
import dev.tern.api.Rejected;
import dev.tern.api.Tern;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RulesTest {
  private final Tern tern = new InMemoryTern();

  @Test
  void aPlayerBuysOnlyWhatTheyCanPayFor() {
    PlayerRef ana = PlayerRef.of(tern, "ana");

    assertThat(ana.buy(Player.Item.LANTERN).join()).isEqualTo(40);
    assertRejected(ana.buy(Player.Item.LANTERN), "not enough gold");
    assertRejected(ana.spend(-5), "a price cannot be negative");

    Player.Profile profile = ana.login().join();
    assertThat(profile.name()).isEqualTo("ana");
    assertThat(profile.gold()).isEqualTo(40);
    assertThat(profile.items()).containsExactly(entry(Player.Item.LANTERN, 1));
  }

  @Test
  void aMatchPaysEachPlayerOnceHoweverOftenItIsAsked() {
    MatchRef match = MatchRef.of(tern, tern.mintKey());
    match.enter("bo").join();
    match.enter("ana").join();
    int points = match.catchLantern("ana").join();

    match.payOut().join();
    List<Match.Standing> standings = match.payOut().join();

    assertThat(standings)
        .containsExactly(new Match.Standing("ana", points), new Match.Standing("bo", 0));
    assertThat(PlayerRef.of(tern, "ana").gold().join())
        .isEqualTo(Player.STARTING_GOLD + points * Match.GOLD_PER_POINT);
    assertRejected(match.catchLantern("bo"), "the match is over");
  }

  @Test
  void aVoucherPaysOnceHoweverManyMatchesFollow() {
    PlayerRef ana = PlayerRef.of(tern, "ana");
    long gold = ana.redeem("WELCOME").join();
    for (int match = 0; match < 200; match++) {
      ana.collectPrize("match-" + match, 0).join();
    }

    assertThat(ana.redeem("WELCOME").join()).isEqualTo(gold).isGreaterThan(Player.STARTING_GOLD);
  }

  @Test
  void aVoucherThatAnEarlierBuildPaidAsAPrizeIsNotPaidAgain() {
    PlayerRef ana = PlayerRef.of(tern, "ana");
    long gold = ana.collectPrize("WELCOME", 250).join();

    assertThat(ana.redeem("WELCOME").join()).isEqualTo(gold);
  }

  @Test
  void theTreasuryDoesNotOverflow() {
    Treasury crown = new Treasury();
    crown.deposit(Long.MAX_VALUE);

    assertThatThrownBy(() -> crown.deposit(1)).isInstanceOf(ArithmeticException.class);
  }

  @Test
  void aPlayerCannotActUnderNoName() {
    record Enlist(
        Identity caller,
        String actor,
        String key,
        String method,
        boolean isQuery,
        Map<String, @Nullable Object> arguments)
        implements Invocation {
      Enlist(@Nullable String player) {
        this(Identity.of("eve"), "Guild", "owls", "enlist", false, singletonMap("player", player));
      }
    }
    new OwnNameOnly().intercept(new Enlist("eve"));

    assertThatThrownBy(() -> new OwnNameOnly().intercept(new Enlist(null)))
        .isInstanceOf(Forbidden.class);
  }

  @Test
  void aSeatGoesToWhoeverIsFirst() {
    LobbyRef finals = LobbyRef.of(tern, "finals");

    finals.takeSeat("ana", 1).join();
    assertRejected(finals.takeSeat("bo", 1), "seat 1 is taken by ana");
    assertThat(finals.takeAnySeat("bo").join()).isEqualTo(2);
    assertRejected(finals.takeAnySeat("bo"), "bo already has a seat");
    finals.leave("ana").join();

    assertThat(finals.seats().join()).containsExactly(entry(2, "bo"));
  }

  @Test
  void aGuildKeepsTheLatestWordsOfItsMembers() {
    GuildRef guild = GuildRef.of(tern, "moths");
    assertRejected(guild.say("ana", "hello"), "ana is not a member");

    guild.enlist("ana").join();
    for (int i = 0; i <= Guild.MESSAGES_KEPT; i++) {
      guild.say("ana", "line " + i).join();
    }

    assertThat(guild.chat().join())
        .hasSize(Guild.MESSAGES_KEPT)
        .startsWith(new Guild.Message("ana", "line 1", Instant.EPOCH));
  }

  private static void assertRejected(CompletableFuture<?> call, String reason) {
    assertThat(call.exceptionNow()).isInstanceOf(Rejected.class).hasMessage(reason);
  }
}
