package dev.tern.server.sight;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class GuestRoomTest {
  private static final long MIB = 1 << 20;
  private static final long STORED = 6144 * MIB;

  private final GuestRoom room = new GuestRoom(Path.of("unread"));

  @Test
  void guestsGiveWayAtTheReserveAndGoOnOnlyWellAboveIt() {
    room.note(STORED, 2048 * MIB);
    assertThat(room.problem("west-1")).isEmpty();

    room.note(STORED, 2047 * MIB);
    assertThat(room.problem("west-1")).get().asString().startsWith("west-1 lacks 513 MiB");

    room.note(STORED, 2500 * MIB);
    assertThat(room.problem("west-1")).isPresent();

    room.note(STORED, 2560 * MIB);
    assertThat(room.problem("west-1")).isEmpty();
  }
}
