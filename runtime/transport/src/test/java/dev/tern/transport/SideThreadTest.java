package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class SideThreadTest {
  private final SideThread side = new SideThread();

  @AfterEach
  void close() {
    side.close();
  }

  @Test
  void aStepThatDoesNotEndHoldsUpNoOtherWork() throws InterruptedException {
    Semaphore stop = new Semaphore(0);
    side.start(
        () -> {
          stop.acquireUninterruptibly();
          return false;
        });

    try {
      assertThat(runSteps(1)).isTrue();
    } finally {
      stop.release();
    }
  }

  /** A hot actor takes a step for each batch, however small. */
  @Test
  void workInManyShortStepsIsNotStarvedByWorkInLongOnes() throws InterruptedException {
    for (int slow = 0; slow < 8; slow++) {
      side.start(
          () -> {
            LockSupport.parkNanos(20_000_000);
            return true;
          });
    }

    assertThat(runSteps(5000)).isTrue();
  }

  private boolean runSteps(int steps) throws InterruptedException {
    CountDownLatch left = new CountDownLatch(steps);
    side.start(
        () -> {
          left.countDown();
          return left.getCount() > 0;
        });
    return left.await(20, TimeUnit.SECONDS);
  }
}
