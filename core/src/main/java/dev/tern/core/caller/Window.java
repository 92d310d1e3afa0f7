package dev.tern.core.caller;

import org.jspecify.annotations.Nullable;

/** A ring of consecutively numbered slots, from the lowest that is filled to the last one added. */
final class Window<T> {
  private @Nullable Object[] slots = new Object[2];
  private long first;
  private long next;

  Window(long first) {
    this.first = first;
    this.next = first;
  }

  long first() {
    return first;
  }

  long next() {
    return next;
  }

  long span() {
    return next - first;
  }

  void add(T value) {
    if (span() == slots.length) {
      resize(slots.length * 2);
    }
    slots[index(next++)] = value;
  }

  @SuppressWarnings("unchecked") // Only values of T are ever stored.
  @Nullable T get(long number) {
    return number < first || number >= next ? null : (T) slots[index(number)];
  }

  void replace(long number, T value) {
    slots[index(number)] = value;
  }

  void remove(long number) {
    slots[index(number)] = null;
    while (first < next && slots[index(first)] == null) {
      first++;
    }
    if (slots.length > 1024 && span() < slots.length / 8) {
      resize(slots.length / 2);
    }
  }

  private void resize(int length) {
    @Nullable Object[] resized = new Object[length];
    for (long number = first; number < next; number++) {
      resized[(int) number & (length - 1)] = slots[index(number)];
    }
    slots = resized;
  }

  private int index(long number) {
    return (int) number & (slots.length - 1);
  }
}
