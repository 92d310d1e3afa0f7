package dev.tern.api.spi;

/**
 * The arguments of {@link dev.tern.api.Added} parameters. Each follows a tag, by which a build that
 * lacks it knows to wait for one that has it. Empty ones at the end are left out, so a call that
 * uses none has the bytes that it always had.
 */
public final class AddedArguments {
  private static final int TAG = 0xADDED0A7;

  private AddedArguments() {}

  public static Output begin(Output out) {
    return out.writeInt(TAG);
  }

  /** Whether another follows. If so, its value is next. */
  public static boolean follows(Input in) {
    boolean tagged =
        in.remaining() > Integer.BYTES
            && new Input(in.array(), in.position(), Integer.BYTES).readInt() == TAG;
    if (tagged) {
      in.skip(Integer.BYTES);
    }
    return tagged;
  }

  public static void expectEnd(Input in) {
    if (follows(in)) {
      throw new NewerArgument("a call has a parameter that this build lacks");
    }
    in.expectEnd();
  }
}
