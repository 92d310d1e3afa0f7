package dev.tern.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Text on the command line arrives as it was typed, or the command is refused. */
final class ArgumentsTest {
  private static final String NOWHERE = "--url=http://127.0.0.1:1";

  @ParameterizedTest
  @ValueSource(strings = {"gift-ren\u00e9", "k ", " k", "k\tk", ""})
  void anIdempotencyKeyThatAHeaderWouldChangeIsRefused(String key) {
    assertThat(refusalOf("call", NOWHERE, "--idempotency-key", key, "Player/ana/login"))
        .contains("ASCII");
  }

  @Test
  void textThatTheLocaleCouldNotDecodeIsRefused() {
    assertThat(refusalOf("call", NOWHERE, "Player/zo\uFFFD\uFFFD/login")).contains("locale");
  }

  @Test
  void anAtSignIsText() {
    var parsed = Main.commandLine().parseArgs("call", NOWHERE, "Guild/g/join", "@@ana");

    CallCommand call = parsed.subcommand().commandSpec().commandLine().getCommand();
    assertThat(call.arguments).containsExactly("@@ana");
  }

  @ParameterizedTest
  @ValueSource(strings = {"localhost:1", "127.0.0.1:1", "http://", "http://127.0.0.1:71010", ""})
  void whatIsNoHttpAddressIsRefusedWithAnExample(String url) {
    assertThat(refusalOf("get", "--url", url, "Player/ana")).contains("such as http://");
  }

  @Test
  void aCursorIsReadAsAnEditorSavesIt(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("cursor"), "\uFEFFAfWX-x_c\r\n");

    assertThat(FollowCommand.read(file)).isEqualTo("AfWX-x_c");
  }

  @Test
  void aCursorInAnotherEncodingIsRefusedWithTheCause(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("cursor"), "AfWX-x_c", StandardCharsets.UTF_16);

    assertThatThrownBy(() -> FollowCommand.read(file)).hasMessageContaining("UTF-8");
  }

  private static String refusalOf(String... words) {
    var output = new StringWriter();
    assertThat(Main.commandLine().setErr(new PrintWriter(output, true)).execute(words))
        .isEqualTo(2);
    return output.toString();
  }
}
