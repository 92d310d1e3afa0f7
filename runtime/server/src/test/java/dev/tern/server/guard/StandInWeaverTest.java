package dev.tern.server.guard;

import static dev.tern.server.guard.JdkFuturesTest.woven;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.WorkFailed;
import java.io.IOException;
import java.net.ConnectException;
import java.sql.SQLException;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A handler never skips its refund because a {@link WorkFailed} stands for what it looks for. */
final class StandInWeaverTest {
  private final WorkFailed refused = new WorkFailed(ConnectException.class.getName(), "no", null);
  private final WorkFailed other = new WorkFailed(SQLException.class.getName(), "no", null);

  /** This and the next are woven before they run. */
  public static final class Asking implements Function<Throwable, String> {
    @Override
    public String apply(Throwable failure) {
      return failure instanceof IOException ? "refund" : "keep";
    }
  }

  public static final class Binding implements Function<Throwable, String> {
    @Override
    public String apply(Throwable failure) {
      return failure instanceof IOException it ? "refund for " + it : "keep";
    }
  }

  public static final class Switching implements Function<Throwable, String> {
    @Override
    public String apply(Throwable failure) {
      return switch (failure) {
        case IOException _ -> "refund";
        default -> "keep";
      };
    }
  }

  public static final class Aware implements Function<Throwable, String> {
    @Override
    public String apply(Throwable failure) {
      if (failure instanceof IOException it) {
        return "refund for " + it;
      }
      return failure instanceof WorkFailed it ? it.type() : "keep";
    }
  }

  @Test
  void instanceofAnswersForTheOriginal() throws Exception {
    var handler = woven(Asking.class);

    assertThat(handler.apply(refused)).isEqualTo("refund");
    assertThat(handler.apply(new IOException())).isEqualTo("refund");
    assertThat(handler.apply(other)).isEqualTo("keep");
    assertThat(handler.apply(new WorkFailed("of.another.Build", null, null))).isEqualTo("keep");
  }

  @Test
  void codeThatNeedsTheOriginalFailsAndSoDecidesNothing() throws Exception {
    var binding = woven(Binding.class);
    var switching = woven(Switching.class);

    assertThatThrownBy(() -> binding.apply(refused)).isInstanceOf(ClassCastException.class);
    assertThatThrownBy(() -> switching.apply(refused)).hasMessageContaining("within the work");
    assertThat(switching.apply(other)).isEqualTo("keep");
    assertThat(switching.apply(new IOException())).isEqualTo("refund");
  }

  @Test
  void aClassThatKnowsOfTheStandInIsLeftAsItIs() throws Exception {
    assertThat(woven(Aware.class).apply(refused)).isEqualTo(refused.type());
  }
}
