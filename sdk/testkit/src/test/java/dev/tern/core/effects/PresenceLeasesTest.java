package dev.tern.core.effects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.ActorType.PresenceHooks;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.state.Effect.Reminder;
import dev.tern.core.state.Effect.Send;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** It needs a generated actor type, which the tests of the core cannot have. */
final class PresenceLeasesTest {
  @Test
  void aLeaseOfDiskFormat6BelongsToTheQueryThatWasWatched() {
    for (Request query :
        List.of(StadiumRef.Requests.play("s", "ana"), StadiumRef.Requests.spectate("s", "ana"))) {
      int id = query.method().id();
      PresenceHooks hooks = Objects.requireNonNull(StadiumType.INSTANCE.presenceOf(id));
      CallId digest =
          CallId.digestOf(
              new Output()
                  .writeByte((byte) 2)
                  .writeInt(id)
                  .writeBytes(query.arguments())
                  .toBytes());
      String name = PresenceLeases.PREFIX + "%x%x".formatted(digest.client(), digest.sequence());
      Send left = new Send(ActorId.of(1, "s"), hooks.leftId(), query.arguments(), null);

      assertThat(PresenceLeases.hooksOf(StadiumType.INSTANCE, new Reminder(name, 0, left)))
          .isEqualTo(hooks);
    }
  }
}
