package dev.tern.transport;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Formats;
import org.junit.jupiter.api.Test;

class HandshakeTest {
  private static final int NEWEST = Formats.WIRE.newest();

  /** A hello as another release would send it: this one's, under other versions. */
  private static Input helloSpeaking(int oldest, int newest) {
    Input own =
        requireNonNull(
            Handshake.unwrap(
                new Handshake.Hello("tern", "west", 0, true, "", 0, 0, "", null).encode()));
    own.readVarInt();
    own.readVarInt();
    Output other = new Output().writeVarLong(newest).writeVarLong(oldest);
    return new Input(other.writeRaw(own.readRaw(own.remaining())).toBytes());
  }

  @Test
  void aNewerReleaseThatStillSpeaksThisVersionIsWelcome() {
    assertThat(Handshake.Hello.read(helloSpeaking(NEWEST, NEWEST + 1)).region()).isEqualTo("west");
  }

  @Test
  void aReleaseWithNoVersionInCommonIsToldWhatEachSpeaks() {
    assertThatThrownBy(() -> Handshake.Hello.read(helloSpeaking(NEWEST + 1, NEWEST + 2)))
        .hasMessageContaining(
            "wire version %d to %d and this node %s", NEWEST + 1, NEWEST + 2, Formats.WIRE);
  }
}
