package dev.tern.store.raft.group.scrub;

import static dev.tern.store.raft.group.scrub.ReadPacer.FULL_SPEED;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tern.store.raft.group.scrub.ParityFile.Finding;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParityFileTest {
  private static final int SPAN = 4 << 20;

  @TempDir Path folder;
  private final Random random = new Random(1);
  private Path file;
  private ParityFile parity;
  private byte[] content;
  private int checksum;

  @ParameterizedTest
  @ValueSource(ints = {1, 4095, 4096, 4097, 262_145, SPAN, SPAN + 1, 2 * SPAN + 300_000})
  void mendsAFlippedBitAnywhereInAFileOfAnySize(int size) throws IOException {
    protect(size);
    assertThat(check()).isEqualTo(Finding.SOUND);
    for (int at : new int[] {0, size - 1, random.nextInt(size), random.nextInt(size)}) {
      flip(file, at);
      assertMended();
    }
  }

  @Test
  void checksASoundFileWithoutCopyingItIntoTheHeap() throws IOException {
    protect(8 * SPAN);
    assertThat(check()).isEqualTo(Finding.SOUND);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long beforeBytes = threads.getCurrentThreadAllocatedBytes();
    assertThat(check()).isEqualTo(Finding.SOUND);
    assertThat(threads.getCurrentThreadAllocatedBytes() - beforeBytes).isLessThan(SPAN);
  }

  @Test
  void mendsABurstAndAnEndThatWasCutOff() throws IOException {
    protect(2 * SPAN);
    byte[] damaged = Arrays.copyOf(content, content.length - 30_000);
    Arrays.fill(damaged, 8192, 8192 + (64 << 10), (byte) 0);
    Files.write(file, damaged);
    assertMended();
    assertThat(Files.size(parity.path())).isLessThan(content.length / 50);
  }

  @Test
  void writesNothingWhereItCannotTellWhatWasThere() throws IOException {
    protect(100_000);
    flip(file, 10);
    flip(file, 50_000);
    assertLeftAlone();

    protect(100_000);
    flip(file, 10);
    flip(parity.path(), 2000);
    assertLeftAlone();

    Files.delete(parity.path());
    assertLeftAlone();
  }

  @Test
  void parityThatIsDamagedOrMissingIsMadeAgainFromASoundFile() throws IOException {
    protect(SPAN + 5000);
    for (int at : new int[] {3, 20, 9000, (int) Files.size(parity.path()) - 1, -1}) {
      byte[] sound = Files.readAllBytes(parity.path());
      if (at < 0) {
        Files.delete(parity.path());
      } else {
        flip(parity.path(), at);
      }
      assertThat(check()).isEqualTo(Finding.SOUND);
      assertThat(parity.path()).hasBinaryContent(sound);
    }
  }

  @Test
  void theReaderIsPacedInSmallSteps() throws IOException {
    protect(SPAN + 5000);
    AtomicLong told = new AtomicLong();
    parity.check(
        file,
        checksum,
        bytes -> {
          assertThat(bytes).isLessThanOrEqualTo(256 << 10);
          told.addAndGet(bytes);
        });
    assertThat(told).hasValue(content.length);
  }

  private void protect(int size) throws IOException {
    content = new byte[size];
    random.nextBytes(content);
    file = Files.write(folder.resolve("file"), content);
    parity = new ParityFile(folder.resolve("parity"));
    checksum = parity.write(file, FULL_SPEED);
  }

  private Finding check() throws IOException {
    return parity.check(file, checksum, FULL_SPEED);
  }

  private void assertMended() throws IOException {
    assertThat(check()).isEqualTo(Finding.REPAIRED);
    assertThat(Arrays.equals(Files.readAllBytes(file), content)).isTrue();
  }

  private void assertLeftAlone() throws IOException {
    byte[] before = Files.readAllBytes(file);
    assertThat(check()).isEqualTo(Finding.BEYOND_REPAIR);
    assertThat(file).hasBinaryContent(before);
  }

  private static void flip(Path path, int at) throws IOException {
    byte[] bytes = Files.readAllBytes(path);
    bytes[at] ^= 1;
    Files.write(path, bytes);
  }
}
