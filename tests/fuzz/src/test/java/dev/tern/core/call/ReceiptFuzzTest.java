package dev.tern.core.call;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.tern.api.spi.Input;
import dev.tern.fuzz.Decoding;

/** Receipts, as any text and as any fields behind a right checksum. */
final class ReceiptFuzzTest {
  @FuzzTest
  void parse(byte[] bytes) {
    String text = new String(bytes, UTF_8);
    Decoding.bounded(bytes.length, () -> UpdateReceipt.parse(text))
        .ifPresent(receipt -> assertThat(receipt.token()).isEqualTo(text));
    Decoding.bounded(bytes.length, () -> UpdateReceipt.read(new Input(bytes)))
        .ifPresent(receipt -> assertThat(UpdateReceipt.parse(receipt.token())).isEqualTo(receipt));
  }
}
