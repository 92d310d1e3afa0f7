package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.world.SimLinks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A multi-instance actor has applied an update by its backup, and is erased afterwards. */
final class ErasedVerdictsTest {
  private static final Request APPEND = MultiProbeRef.Requests.append("ana", 2, 0);

  private final Drill drill = new Drill(1, "tern", 0, "west", "east", "south");

  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void itsReceiptDoesNotSayThatItWasLost(boolean intoNewCluster, boolean copyHadVerdict) {
    Answer.Tentative first = update(APPEND, copyHadVerdict);
    Drill after = eraseAndRestore(intoNewCluster);

    List<Answer> answers = new ArrayList<>();
    after.client("west").caller().inquire(first.receipt().token(), answers::add);
    after.world.runForMs(30_000);

    assertThat(answers)
        .singleElement()
        .isInstanceOfAny(Answer.Confirmed.class, Answer.Invalid.class);
  }

  @Test
  @ExpectedToFail("O12704")
  void norIsARepeatOfItsNumberedKeyRejected() {
    int west = drill.region("west").entry().orElseThrow().id();
    Request keyed = APPEND.withIdempotencyKey("tern#" + west + ".00000000000000aa.1.1");
    update(keyed, true);
    Drill after = eraseAndRestore(true);

    List<Answer> answers = after.call("west", keyed);
    after.world.runForMs(30_000);

    assertThat(answers.getLast()).isInstanceOfAny(Answer.Confirmed.class, Answer.InDoubt.class);
  }

  private Answer.Tentative update(Request request, boolean copyHears) {
    drill.confirm("east", MultiProbeRef.Requests.append("ana", 1, 0));
    drill.confirm("west", MultiProbeRef.Requests.look("ana"));
    SimLinks.Cut silence = drill.silence("east", copyHears ? "nowhere" : "west");
    Answer first = drill.call("west", request).getFirst();
    drill.world.runForMs(1000);
    assertThat(drill.confirm("east", MultiProbeRef.Requests.look("ana").withView(View.LATEST)))
        .containsExactly(1L, 2L);
    drill.backUpAtOnce(backup().path());
    drill.cluster.links().remove(silence);
    return (Answer.Tentative) first;
  }

  private Drill eraseAndRestore(boolean intoNewCluster) {
    drill.listBeside(backup()).add(List.of(drill.erase(MultiProbeType.INSTANCE, "ana")));
    Drill after = intoNewCluster ? new Drill(2, "tern-2", 3, "west", "east", "south") : drill;
    if (!intoNewCluster) {
      drill.region("east").destroy();
      drill.declareLost("east");
    }
    after.heedingLists().restore("west", backup());
    return after;
  }

  private BackupFolder backup() {
    return new BackupFolder(root.resolve("before"));
  }
}
