package dev.tern.testkit.upgrade;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.OnLoad;
import dev.tern.api.RenamedFrom;
import dev.tern.api.Update;

/** Four builds of one actor. In each, {@code spoil} leaves a state that could not be loaded. */
final class Vaults {
  private Vaults() {}

  private static void requireNoDebt(long balance) {
    if (balance < 0) {
      throw new IllegalStateException("a vault cannot be in debt");
    }
  }

  /** What each cluster starts with. */
  @Actor(Instances.SINGLE)
  static class FirstVault {
    int gold;

    @Update
    long earn() {
      return ++gold;
    }

    @Update
    void spoil() {
      gold = Integer.MIN_VALUE;
    }

    @OnLoad
    void check() {
      requireNoDebt(gold);
    }
  }

  /** Renames, widens and adds. */
  @Actor(Instances.SINGLE)
  static class CountingVault {
    @RenamedFrom("gold")
    long coins;

    long gems;

    @Update
    long earn() {
      return ++coins;
    }

    @Update
    void spoil() {
      coins = Integer.MIN_VALUE;
    }

    @OnLoad
    void check() {
      requireNoDebt(coins);
    }
  }

  /** May follow the first build as well, but cannot share a cluster with the second. */
  @Actor(Instances.SINGLE)
  static class NamingVault {
    @RenamedFrom("gold")
    long coins;

    String gems = "";

    @Update
    long earn() {
      return ++coins;
    }

    @Update
    void spoil() {
      coins = Integer.MIN_VALUE;
    }

    @OnLoad
    void check() {
      requireNoDebt(coins);
    }
  }

  /** Would start every vault from nothing. */
  @Actor(Instances.SINGLE)
  static class CarelessVault {
    long coins;

    @Update
    long earn() {
      return ++coins;
    }

    @Update
    void spoil() {
      coins = Integer.MIN_VALUE;
    }

    @OnLoad
    void check() {
      requireNoDebt(coins);
    }
  }
}
