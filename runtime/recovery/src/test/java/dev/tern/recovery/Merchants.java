package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.testkit.trades.Merchant;
import dev.tern.testkit.trades.Merchant.Leg;
import dev.tern.testkit.trades.MerchantRef;
import dev.tern.testkit.trades.MerchantType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Merchants in a drill's cluster, which are called through one region. */
record Merchants(Drill drill, String via) {
  static Merchants open(Drill drill) {
    drill.deploy(MerchantType.INSTANCE);
    return new Merchants(drill, drill.regionNames().getFirst());
  }

  Merchants in(String region) {
    return new Merchants(drill, region);
  }

  void create(String... merchants) {
    for (String merchant : merchants) {
      confirm(MerchantRef.Requests.dealAlone(merchant, 0).withMoveHere());
    }
  }

  /** The first merchant pays each of the others. */
  static Request deal(long number, long price, String first, String... others) {
    List<Leg> legs = new ArrayList<>(List.of(new Leg(first, -price * others.length, 0)));
    Stream.of(others).forEach(it -> legs.add(new Leg(it, price, 0)));
    return MerchantRef.Requests.deal(first, number, legs);
  }

  byte[] confirm(Request request) {
    Answer answer = drill.call(via, request).getFirst();
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    return requireNonNull(((Answer.Confirmed) answer).result());
  }

  Merchant.Holdings holdings(String merchant) {
    return MerchantType.HOLDINGS.decode(confirm(MerchantRef.Requests.holdings(merchant)));
  }

  List<Long> deals(String merchant) {
    return holdings(merchant).deals().stream().filter(it -> it != 0).toList();
  }

  void lose(String region) {
    drill.await(drill.powerOff(region));
    drill.world.runForMs(10_000);
    drill.declareLostUnfenced(region);
  }
}
