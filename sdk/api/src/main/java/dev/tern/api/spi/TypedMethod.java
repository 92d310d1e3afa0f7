package dev.tern.api.spi;

import dev.tern.api.spi.codec.Codec;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.UnknownFields;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A method of a generated {@link ActorType}, which knows the Java type of its result.
 *
 * @param <R> the result, boxed
 */
public record TypedMethod<R extends @Nullable Object>(
    ActorType<?> type,
    String name,
    String storedName,
    int id,
    Kind kind,
    List<Parameter> parameters,
    Codec<R> codec,
    int resultMark)
    implements ActorMethod {

  public TypedMethod(
      ActorType<?> type,
      String name,
      String storedName,
      int id,
      Kind kind,
      List<Parameter> parameters,
      Codec<R> codec) {
    this(type, name, storedName, id, kind, parameters, codec, codec.shape().mark());
  }

  @Override
  public Shape result() {
    return codec.shape();
  }

  /**
   * Decodes the result in an {@link Answer} to this method.
   *
   * @throws IncompleteResult if it lacks a field, for which any value would be made up
   */
  public R decode(byte[] result) {
    Input in = new Input(result);
    R value = codec.read(in, 0);
    in.expectEnd();
    if (UnknownFields.lackingIn(in) instanceof Field lacking) {
      throw new IncompleteResult(this, lacking);
    }
    UnknownFields.carryNewer(in);
    return value;
  }

  /** Encodes what a task comes to. */
  public CompletableFuture<byte[]> encodeWhenDone(CompletableFuture<? extends R> task) {
    return task.thenApply(
        value -> {
          Output out = UnknownFields.carryingOutput();
          codec.write(value, out, 0);
          return out.toBytes();
        });
  }

  @Override
  public String toString() {
    return type.name() + "." + name;
  }
}
