package dev.tern.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class OpenRequestTest {
  private final HttpMemoryBudget budget =
      new HttpMemoryBudget(new Semaphore(3000), new Semaphore(100_000), new Semaphore(100_000));

  private OpenRequest open(String path) {
    return new OpenRequest(
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, path), budget);
  }

  private OpenRequest withBody(int bytes) {
    OpenRequest exchange = open("/any");
    exchange.append(Unpooled.wrappedBuffer(new byte[bytes]));
    return exchange;
  }

  private static int code(OpenRequest exchange) {
    return exchange.encode(true).status().code();
  }

  private OpenRequest answeredWith(int bytes) {
    OpenRequest exchange = open("/v1/receipts/r");
    exchange.respond(new Response(200, Response.JSON, new byte[bytes]));
    return exchange;
  }

  @Test
  void pastTheBudgetCallsAreRefusedButProbesAreNot() {
    OpenRequest first = open("/v1/receipts/r");

    assertThat(code(open("/v1/receipts/r"))).isEqualTo(429);
    assertThat(code(open("/%761/receipts/r"))).as("the same path, escaped").isEqualTo(429);
    assertThat(open("/healthz").answered()).isFalse();
    first.release();
    assertThat(open("/v1/receipts/r").answered()).isFalse();
  }

  @Test
  void largeBodiesKeepOutOnlyOtherLargeOnes() {
    OpenRequest first = withBody(90_000);

    assertThat(first.complete()).isTrue();
    assertThat(withBody(90_000).complete()).isFalse();
    assertThat(withBody(2000).complete()).isTrue();
    first.release();
    assertThat(withBody(90_000).complete()).isTrue();
  }

  @Test
  void aReleasedExchangeLetsGoOfItsBodyAtOnce() {
    OpenRequest halfSent = open("/v1/receipts/r");
    halfSent.append(Unpooled.wrappedBuffer(new byte[1 << 20]));
    assertThat(halfSent.partialBytes()).isGreaterThan(1 << 20);

    halfSent.release();

    assertThat(halfSent.partialBytes()).isZero();
  }

  @Test
  void aResponseLargerThanTheWholePoolFitsButNotTwo() {
    HttpMemoryBudget usual = new HttpMemoryBudget();
    Response huge = new Response(200, Response.JSON, new byte[HttpMemoryBudget.POOL_BYTES + 1]);
    var request =
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/v1/admin/actors/A");
    List<OpenRequest> two =
        List.of(new OpenRequest(request, usual), new OpenRequest(request, usual));

    two.forEach(it -> it.respond(huge));

    assertThat(two).map(OpenRequestTest::code).containsExactly(200, 504);
  }

  @Test
  void unreadLargeResponsesKeepOutOnlyOtherLargeOnes() {
    OpenRequest unread = answeredWith(90_000);

    assertThat(code(answeredWith(90_000))).isEqualTo(504);
    assertThat(code(answeredWith(15_000))).isEqualTo(200);
    unread.release();
    assertThat(code(answeredWith(90_000))).isEqualTo(200);
  }
}
