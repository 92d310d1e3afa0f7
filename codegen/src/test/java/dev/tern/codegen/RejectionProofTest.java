package dev.tern.codegen;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RejectionProofTest {
  private static final String HERO =
      """
      @Actor(Instances.MULTI) class Hero {
        static final Runnable HOOK = () -> { throw new Rejected("no"); };
        record Order(long price) {}
        record Checked(long price) { Checked { if (price < 0) throw new Rejected("no"); } }
        static class Purse {
          long coins;
          void take() { coins--; }
          boolean isEmpty() { return coins++ == 0; }
          void check() { if (coins < 0) throw new Rejected("no"); }
        }
        long gold;
        long[] slots = new long[4];
        Purse purse = new Purse();
        Checked checked;
        final Map<String, Long> seats = new LinkedHashMap<>();
        void require(boolean fact) { if (!fact) throw new Rejected("no"); }
        boolean earn() { if (gold < 9) { gold++; return true; } return false; }
        void recurse(int n) { require(n > 0); gold++; recurse(n - 1); }
        @Update void act(Context context, int n, String who, Order order) { %s }
      }
      class Outside { static void run() { throw new Rejected("no"); } }
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "gold += n;",
        "if (n > gold) throw new Rejected(\"short of \" + n); gold -= n;",
        "int slot = Math.floorMod(n, 4); slot++; require(slots[slot] < n); slots[slot] = n;",
        "require(!seats.containsKey(who) && seats.size() < 9); seats.merge(who, 1L, Long::sum);",
        "require(order.price() <= gold); gold -= order.price();",
        "if (n > 0) gold++; else throw new Rejected(\"no\");",
        "for (int i = 0; i < 4; i++) if (slots[i] == 0) { slots[i] = n; return; } require(false);",
        "require(context.now().getEpochSecond() > gold); purse.take();",
        "require(n > 0); System.arraycopy(slots, 0, slots, 1, 2); new Order(n);"
      })
  void guardsThatComeBeforeEveryChangeAreProved(String body) {
    assertThat(rejectsCleanly(HERO.formatted(body))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "gold -= n; if (gold < 0) throw new Rejected(\"no\");",
        "if (gold++ > 3) throw new Rejected(\"no\");",
        "throw new Rejected(\"at \" + (gold = n));",
        "(gold)++; require(n > 0);",
        "{ long gold = 0; } gold = n; require(n > 0);",
        "long[] alias = slots; alias[0] = n; require(n > 0);",
        "require(seats.put(who, 1L) == null);",
        "seats.keySet().remove(who); require(n > 0);",
        "require(earn());",
        "this.earn(); require(n > 0);",
        "require(!purse.isEmpty());",
        "purse.take(); purse.check();",
        "for (int i = 0; i < n; i++) { require(gold > 0); gold--; }",
        "do { if (n > 0) { gold++; if (n > 1) break; return; } } while (n < 0); require(false);",
        "try { if (n > 0) { gold++; return; } } finally { require(n < 5); }",
        "switch (n) { case 1 -> gold++; default -> {} } require(gold < 5);",
        "seats.replaceAll((seat, since) -> { require(since > 0); return 0L; });",
        "gold++; List.of(false).forEach(this::require);",
        "recurse(n);",
        "gold++; new Checked(n);",
        "gold++; List.of(-1L).forEach(Checked::new);",
        "gold++; HOOK.run();",
        "gold++; Hero.HOOK.run();",
        "gold++; Outside.run();",
        "gold++; game.Outside.run();",
        "gold++; new ArrayList<String>() { { require(false); } };"
      })
  void anythingThatMayRejectAfterAChangeIsNot(String body) {
    assertThat(rejectsCleanly(HERO.formatted(body))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "record Key() { @Override public String toString() { throw new Rejected(\"no\"); } }",
        "record Key(int a) { public int a() { throw new Rejected(\"no\"); } }",
        "record Key() implements Comparable<Key> { public int compareTo(Key k) { return 0; } }",
        "enum Key { A { public String toString() { throw new Rejected(\"no\"); } } }",
        "record Key() {} class Math { static int abs(int n) { throw new Rejected(\"no\"); } }"
      })
  void codeThatRunsUnnamedOrUnderATrustedNameSpoilsTheProof(String declarations) {
    String hero =
        """
        @Actor(Instances.SINGLE) class Hero {
          int n;
          @Update Key act(Key key) { n++; n = Math.abs(("" + key).length()); return key; }
        }
        """;

    assertThat(rejectsCleanly(hero + "record Key() {}")).isTrue();
    assertThat(rejectsCleanly(hero + declarations)).isFalse();
  }

  private static boolean rejectsCleanly(String source) {
    return Compilation.of(source).load().method("act").rejectsCleanly();
  }
}
