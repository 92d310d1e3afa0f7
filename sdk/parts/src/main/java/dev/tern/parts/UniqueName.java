package dev.tern.parts;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Tern;
import dev.tern.api.Update;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.text.Normalizer;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A name or an address that has one owner at most. Names that differ only in case, in the form of
 * their characters or in spaces at their ends are the same. A key is a digest, so no name is
 * stored.
 */
@Actor(Instances.SINGLE)
public class UniqueName {
  private Optional<String> owner = Optional.empty();

  /** The name's actor. {@code space} keeps kinds of names apart, such as "nickname" and "email". */
  public static UniqueNameRef of(Tern tern, String space, String name) {
    return UniqueNameRef.of(tern, keyOf(space, name));
  }

  /** The same for a letter, or for a trade that claims one name and releases another. */
  public static UniqueNameRef.Letters to(String space, String name) {
    return UniqueNameRef.to(keyOf(space, name));
  }

  /** Rejected if it is another's. */
  @Update
  public void claim(String by) {
    if (owner.isPresent() && !owner.get().equals(by)) {
      throw new Rejected("the name is taken");
    }
    owner = Optional.of(by);
  }

  /** Frees it for anybody. Rejected unless it is that owner's. */
  @Update
  public void release(String by) {
    if (!owner.equals(Optional.of(by))) {
      throw new Rejected("the name is not this owner's");
    }
    owner = Optional.empty();
  }

  @Query
  public Optional<String> owner() {
    return owner;
  }

  /**
   * For a name that was claimed under release 73e3d2378 or before: gives it to its owner under the
   * key that it has now. That differs only for a few rare letters, such as a capital sharp s. It is
   * harmless for any other name, and to repeat. It is rejected if the name has two owners.
   */
  public static CompletableFuture<Void> carryOver(Tern tern, String space, String name) {
    String formerKey = digestOf(space, folded(name));
    if (formerKey.equals(keyOf(space, name))) {
      return CompletableFuture.completedFuture(null);
    }
    UniqueNameRef former = UniqueNameRef.of(tern, formerKey);
    return former
        .owner()
        .thenCompose(
            owner ->
                owner
                    .map(by -> of(tern, space, name).claim(by).thenCompose(_ -> former.release(by)))
                    .orElse(CompletableFuture.completedFuture(null)));
  }

  /** One folding may leave a letter that has other capitals, or accents that compose anew. */
  static String keyOf(String space, String name) {
    return digestOf(space, folded(folded(name)));
  }

  private static String folded(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFKC)
        .strip()
        .toUpperCase(Locale.ROOT)
        .toLowerCase(Locale.ROOT);
  }

  private static String digestOf(String space, String plain) {
    if (plain.isEmpty() || !UTF_8.newEncoder().canEncode(plain)) {
      throw new Rejected("a name is one or more whole characters");
    }
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(plain.getBytes(UTF_8));
      return space + "." + HexFormat.of().formatHex(digest, 0, 16);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
