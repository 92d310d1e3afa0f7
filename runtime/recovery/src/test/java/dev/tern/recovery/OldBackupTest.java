package dev.tern.recovery;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Output;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.market.Books.Fate;
import dev.tern.testkit.market.Books.Gift;
import dev.tern.testkit.market.SingleTraderRef;
import dev.tern.testkit.market.SingleTraderType;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Letters were not held while a backup of format 2 ran. */
final class OldBackupTest {
  private static final int DIGEST_CHARS = 64;

  @Test
  void oneWhoseActorsSentLettersNeedsTheOperatorsWord(@TempDir Path folder) throws Exception {
    Drill old = withTraders(new Drill(1, "tern", 0, "east"));
    old.call(
        "east", SingleTraderRef.Requests.give("ana", new Gift(1, "ana", "bo", 1, Fate.WELCOME)));
    BackupFolder backup = old.backUp(folder);
    writeInFormat2(folder.resolve("manifest"));
    Drill next = withTraders(new Drill(2, "tern-2", 1, "east"));

    assertThatThrownBy(() -> next.restore("east", backup))
        .hasMessageContainingAll("did not hold letters", "--accept-data-loss");

    next.acceptsLoss = true;
    assertThat(next.restore("east", backup).restored()).isPositive();
  }

  /** That format lacks the last two fields. */
  private static void writeInFormat2(Path manifest) throws IOException, NoSuchAlgorithmException {
    byte[] file = Files.readAllBytes(manifest);
    byte[] body = Arrays.copyOfRange(file, DIGEST_CHARS, file.length - 1 - Long.BYTES);
    body[0] = 2;
    String digest = HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(body));
    Files.write(
        manifest, new Output().writeRaw(digest.getBytes(US_ASCII)).writeRaw(body).toBytes());
  }

  private static Drill withTraders(Drill drill) {
    List<ActorType<?>> types =
        List.of(SingleTraderType.INSTANCE, SingleProbeType.INSTANCE, MultiProbeType.INSTANCE);
    drill.cluster.deploy(new Catalog(types));
    drill.cluster.nodes().forEach(SimNode::crash);
    drill.cluster.nodes().forEach(SimNode::start);
    drill.world.runForMs(15_000);
    return drill;
  }
}
