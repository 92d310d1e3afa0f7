package dev.tern.testkit.shop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Rejected;
import dev.tern.api.View;
import dev.tern.testkit.junit.SimulatedTern;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** "Whatever an update throws, the state stays as it was." */
final class RejectionBySupplierTest {
  private final SimulatedTern tern =
      new SimulatedTern(
          List.of("virginia"), 3, 1, List.of(ShopperType.INSTANCE, GuildShopType.INSTANCE));

  @Test
  @ExpectedToFail("U1")
  void aRejectedUpdateOfASingleInstanceActorChangesNothing() {
    ShopperRef ana = ShopperRef.of(tern.in("virginia"), "ana");
    ana.visit().join();

    CompletableFuture<Void> upgrade = ana.upgrade("sword");
    ana.visit().join();
    assertThatThrownBy(upgrade::join).hasCauseInstanceOf(Rejected.class);
    tern.crash("virginia");
    tern.restart("virginia");

    assertThat(ana.gold().join()).as("gold after a rejected purchase").isEqualTo(100);
  }

  @Test
  @ExpectedToFail("U1")
  void aRejectedUpdateOfAMultiInstanceActorChangesNothing() {
    GuildShopRef guild = GuildShopRef.of(tern.in("virginia"), "owls");
    guild.visit().join();

    CompletableFuture<Void> upgrade = guild.upgrade("sword");
    guild.visit().join();
    assertThatThrownBy(upgrade::join).hasCauseInstanceOf(Rejected.class);
    tern.crash("virginia");
    tern.restart("virginia");

    assertThat(guild.withView(View.LATEST).gold().join())
        .as("gold after a rejected purchase")
        .isEqualTo(100);
  }
}
