package load;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Rejected;
import dev.tern.api.Update;
import java.util.LinkedHashMap;
import java.util.Map;

/** A shared actor whose state is slow to decode, and so whose rejections are slow to undo. */
@Actor(Instances.MULTI)
public class Market {
  private final Map<String, Long> stock = new LinkedHashMap<>();
  private long sold;

  @Update
  public void fill(int items) {
    for (long i = 0; i < items; i++) {
      stock.put("item-number-" + i, i);
    }
  }

  @Update
  public long buy(boolean affordable) {
    if (!affordable) {
      throw new Rejected("too dear");
    }
    return ++sold;
  }
}
