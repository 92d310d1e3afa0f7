package dev.tern.api.spi;

import dev.tern.api.Instances;
import dev.tern.api.Letter;
import dev.tern.api.Rejected;
import dev.tern.api.TaskContext;
import dev.tern.api.spi.codec.Codecs;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** One update of a trade. The whole is sent as one update of its first part's actor. */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record TradePart(int type, String key, int method, byte[] arguments) {
  /** The method of that update. No generated method has this id. */
  public static final int METHOD = -1;

  public static final int MOST_PARTS = 16;

  public static TypedMethod<Void> methodOf(ActorType<?> coordinator) {
    return new TypedMethod<>(
        coordinator, "(trade)", "(trade)", METHOD, ActorMethod.Kind.UPDATE, List.of(), Codecs.VOID);
  }

  /** Throws {@link IllegalArgumentException} if the letters make no trade. */
  public static CompletableFuture<Void> callAll(TaskContext context, List<Letter> letters) {
    require(
        !letters.isEmpty() && letters.size() <= MOST_PARTS,
        "a trade has 1 to " + MOST_PARTS + " parts");
    Set<String> actors = new HashSet<>();
    List<TradePart> parts = new ArrayList<>();
    for (Letter letter : letters) {
      ActorType<?> type = letter.method().type();
      require(letter.key() != null, "a trade has no self(); use to(context.key())");
      require(Utf8.canEncode(letter.key()), "a key has half of a surrogate pair");
      require(letter.otherwise() == null, "a part of a trade has no orElse");
      require(
          letter.method().kind() == ActorMethod.Kind.UPDATE,
          "a part of a trade is an update, and no task");
      require(
          type.instances() == Instances.SINGLE,
          "only single-instance actors trade; let one of them send a letter to " + type.name());
      if (!actors.add(type.id() + "/" + letter.key())) {
        return CompletableFuture.failedFuture(
            new Rejected("the parts of a trade must be of different actors"));
      }
      parts.add(new TradePart(type.id(), letter.key(), letter.method().id(), letter.arguments()));
    }
    return Target.of(context, parts.getFirst().key)
        .result(
            methodOf(letters.getFirst().method().type()),
            new Output().writeList(parts, TradePart::write).toBytes());
  }

  public static TradePart read(Input in) {
    return new TradePart(in.readInt(), in.readString(), in.readInt(), in.readBytes());
  }

  public void write(Output out) {
    out.writeInt(type).writeString(key).writeInt(method).writeBytes(arguments);
  }

  private static void require(boolean holds, String advice) {
    if (!holds) {
      throw new IllegalArgumentException(advice);
    }
  }
}
