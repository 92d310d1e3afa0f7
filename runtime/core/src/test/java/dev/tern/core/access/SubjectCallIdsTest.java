package dev.tern.core.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.CallId;
import org.junit.jupiter.api.Test;

final class SubjectCallIdsTest {
  @Test
  void aPlayerCannotPickAnIdThatBecomesThatOfATasksKey() {
    CallId ofTask = CallId.named("mallory/17");

    CallId picked = new SubjectCallIds("mallory").inward(new CallId(true, 17, ofTask.sequence()));

    assertThat(picked).isNotEqualTo(ofTask);
  }

  @Test
  void anIdIsTheSameForOneSubjectAndNoOther() {
    CallId id = CallId.named("order");

    assertThat(new SubjectCallIds("ana").inward(id))
        .isEqualTo(new SubjectCallIds("ana").inward(id))
        .isNotEqualTo(new SubjectCallIds("bo").inward(id));
  }
}
