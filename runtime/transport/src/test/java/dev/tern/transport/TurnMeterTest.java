package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Output;
import dev.tern.core.port.Message;
import dev.tern.core.port.Protocol;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TurnMeterTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private record Ping() implements Message {
    @Override
    public Protocol protocol() {
      return Protocol.CALL;
    }

    @Override
    public void write(Output out) {}
  }

  @Test
  void aTurnHasWhatItsMessagesTookAndNotTheSleepBeforeIt() throws InterruptedException {
    TransportSettings settings = TransportSettings.of("test", "west");
    BlockingQueue<Long> turns = new LinkedBlockingQueue<>();
    try (Transport node = Transport.listening(settings, "127.0.0.1", 0);
        Transport other = Transport.listening(settings, "127.0.0.1", 0)) {
      Endpoint measured = node.endpoint(0);
      Endpoint sender = other.endpoint(0);
      measured.listen(Protocol.CALL, (_, _) -> LockSupport.parkNanos(SECOND_NANOS));
      measured.onTurn(turns::add);
      sender.scheduleMs(1500, () -> sender.peer(measured.address()).send(new Ping()));

      long tookNanos = turns.take();
      while (tookNanos < SECOND_NANOS) {
        tookNanos = turns.take();
      }
      measured.onTurn(_ -> {});

      assertThat(tookNanos).isLessThan(2 * SECOND_NANOS + SECOND_NANOS / 4);
      assertThat(turns).allMatch(it -> it < SECOND_NANOS);
    }
  }
}
