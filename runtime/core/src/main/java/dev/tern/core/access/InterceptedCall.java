package dev.tern.core.access;

import dev.tern.api.Identity;
import dev.tern.api.Invocation;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.PlainValues;
import dev.tern.api.spi.codec.Sizes;
import dev.tern.core.call.Role;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Shows interceptors a call, and gives them no way to change it. */
record InterceptedCall(Identity caller, ActorMethod target, String key, byte[] encoded)
    implements Invocation {
  @Override
  public String actor() {
    return target.type().name();
  }

  @Override
  public String method() {
    return target.name();
  }

  @Override
  public boolean isQuery() {
    return target.kind() == ActorMethod.Kind.QUERY;
  }

  @Override
  public Map<String, @Nullable Object> arguments() {
    Map<String, @Nullable Object> arguments = new LinkedHashMap<>();
    boolean trusted = caller.isAnonymous() || Role.SERVICE.isHeldBy(caller);
    Input in = new Input(encoded);
    for (ActorMethod.Parameter parameter : target.parameters()) {
      Input from = parameter.isNextIn(in) ? in : emptyOptional();
      arguments.put(
          parameter.name(),
          trusted
              ? PlainValues.read(parameter.shape(), from, 0)
              : PlainValues.readStrictly(parameter.shape(), from));
    }
    return arguments;
  }

  private static Input emptyOptional() {
    Output out = new Output();
    Sizes.write(0, out);
    return new Input(out.toBytes());
  }
}
