package dev.tern.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.bench.workload.Kind;
import dev.tern.bench.workload.Op;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class TrainingTest {
  @Test
  void itsWorkloadIsValidAndCallsEveryKindOfActor() throws IOException {
    assertThat(Training.workload().ops()).extracting(Op::kind).contains(Kind.values());
  }
}
