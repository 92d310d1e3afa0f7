package dev.tern.core.sight;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Trace;
import dev.tern.core.ActorId;
import org.jspecify.annotations.Nullable;

/**
 * The port through which spans leave a host. It is called on the host's loop, and must not block.
 */
public interface Tracer {
  Tracer NONE = (_, _, _, _) -> null;

  /** One host's part in one attempt at a call, which becomes one span. */
  interface Leg {
    /** What the calls that follow from this one carry. */
    Trace trace();

    /** {@code answer} is null if the region that forwarded the call was told to try elsewhere. */
    void end(@Nullable Answer answer);
  }

  /** Null if the attempt is not recorded here, in which case it carries its parent on. */
  @Nullable Leg begin(Trace parent, ActorMethod method, ActorId actor, boolean forwarded);
}
