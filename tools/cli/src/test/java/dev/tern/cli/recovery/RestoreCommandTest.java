package dev.tern.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class RestoreCommandTest {
  @Test
  void aLocalClusterNeverGetsTheNameOfOneThatItIsRestoredFrom() {
    assertThat(RestoreCommand.nameAfter(List.of("tern"), 2)).isEqualTo("tern-after-2");
    assertThat(RestoreCommand.nameAfter(List.of("tern-after-3"), 3)).isEqualTo("tern-after-4");
    assertThat(RestoreCommand.nameAfter(List.of("tern-after-5", "tern-after-4"), 3))
        .isEqualTo("tern-after-6");
  }
}
