package dev.tern.server.sight;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.store.DiskRoom;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class GuestRoomTest {
  private static final long MIB = 1 << 20;
  private static final long STORED = 6144 * MIB;

  private final GuestRoom room = new GuestRoom(Path.of("unread"), Path.of("unread"));

  @Test
  void guestsGiveWayAtTheReserveAndGoOnOnlyWellAboveIt() {
    room.note(STORED, 0, 2048 * MIB);
    assertThat(room.problem("west-1")).isEmpty();

    room.note(STORED, 0, 2047 * MIB);
    assertThat(room.problem("west-1")).get().asString().startsWith("west-1 lacks 513 MiB");

    room.note(STORED, 0, 2500 * MIB);
    assertThat(room.problem("west-1")).isPresent();

    room.note(STORED, 0, 2560 * MIB);
    assertThat(room.problem("west-1")).isEmpty();
  }

  @Test
  void aDiskIsTightLongBeforeItIsShortAndGuestsNeedAReserveToo() {
    room.note(STORED, STORED, 17_000 * MIB);
    assertThat(room.level()).isEqualTo(DiskRoom.AMPLE);

    room.note(STORED, STORED, 16_000 * MIB);
    assertThat(room.level()).isEqualTo(DiskRoom.TIGHT);

    room.note(STORED, STORED, 2400 * MIB);
    assertThat(room.level()).isEqualTo(DiskRoom.SHORT);
  }
}
