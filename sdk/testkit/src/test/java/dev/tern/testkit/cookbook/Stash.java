package dev.tern.testkit.cookbook;

import dev.tern.api.Actor;
import dev.tern.api.Adapter;
import dev.tern.api.Adapters;
import dev.tern.api.Instances;
import dev.tern.api.Update;
import dev.tern.api.ValueAdapter;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Currency;
import java.util.SortedMap;
import java.util.TreeMap;

@Actor(Instances.SINGLE)
@Adapters({Stash.CurrencyAdapter.class, Stash.CountsAdapter.class})
public class Stash {
  static class CurrencyAdapter implements ValueAdapter<Currency, String> {
    @Override
    public String toStored(Currency currency) {
      return currency.getCurrencyCode();
    }

    @Override
    public Currency fromStored(String code) {
      return Currency.getInstance(code);
    }
  }

  static class CountsAdapter implements Adapter<Int2IntOpenHashMap, SortedMap<Integer, Integer>> {
    @Override
    public SortedMap<Integer, Integer> toStored(Int2IntOpenHashMap counts) {
      return new TreeMap<>(counts);
    }

    @Override
    public Int2IntOpenHashMap fromStored(SortedMap<Integer, Integer> stored) {
      return new Int2IntOpenHashMap(stored);
    }

    @Override
    public boolean behavesAsLoaded() {
      return true; // Nothing below depends on the table's order.
    }
  }

  private Currency currency = Currency.getInstance("EUR");
  private Int2IntOpenHashMap counts = new Int2IntOpenHashMap();

  @Update
  public int add(int item, int count) {
    return counts.addTo(item, count) + count;
  }

  @Update
  public Currency payIn(Currency next) {
    Currency last = currency;
    currency = next;
    return last;
  }
}
