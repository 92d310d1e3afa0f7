package dev.tern.testkit.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Refused;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades to the class path's {@link Guestbook} from another class of that name. */
final class KitUpgradeTest {
  @TempDir Path folder;

  @Test
  void whatItStoredIsThereAfterTheUpgrade() throws IOException {
    try (SimulatedTern tern = onBuildWith("")) {
      GuestbookRef book = GuestbookRef.of(tern.in("east"), "g");
      book.sign("ana").join();
      assertThatThrownBy(book.names()::join).hasCauseInstanceOf(Refused.class);

      tern.upgrade();

      book.sign("bo").join();
      assertThat(book.names().join()).containsExactly("old ana", "bo");
    }
  }

  @Test
  void anUpgradeThatWouldLoseAFieldFails() throws IOException {
    try (SimulatedTern tern = onBuildWith("long visits;")) {
      assertThatThrownBy(tern::upgrade).hasMessageContainingAll("refuses the build", "visits");
    }
  }

  private SimulatedTern onBuildWith(String field) throws IOException {
    String source =
        """
        package dev.tern.testkit.junit;
        import dev.tern.api.*;
        @Actor(Instances.MULTI) public class Guestbook {
          java.util.List<String> names = new java.util.ArrayList<>();
          %s
          @Update public void sign(String name) { names.add("old " + name); }
        }
        """
            .formatted(field);
    Path file = Files.writeString(folder.resolve("Guestbook.java"), source);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:full", "-d", folder.toString(), file.toString()))
        .isZero();
    return SimulatedTern.ofEarlierBuild(folder, List.of("east"), 2, 1);
  }
}
