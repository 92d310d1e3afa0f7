package dev.tern.bench.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Locale;
import java.util.stream.DoubleStream;

/** Lines over the seconds of a run, with the faults shaded behind them, as SVG. */
final class SvgChart {
  private static final int WIDTH = 1040;
  private static final int HEIGHT = 220;
  private static final int LEFT = 64;
  private static final int TOP = 18;
  private static final int BOTTOM = HEIGHT - 24;
  private static final int RIGHT = WIDTH - 16;
  private static final int COLOURS = 8;

  private final List<List<Double>> lines;
  private final boolean logarithmic;
  private final int seconds;
  private final double[] ticks;
  private final StringBuilder svg = new StringBuilder();

  private SvgChart(List<List<Double>> lines, boolean logarithmic) {
    this.lines = lines;
    this.logarithmic = logarithmic;
    this.seconds = lines.getFirst().size();
    double highest =
        Math.max(1, lines.stream().flatMap(List::stream).mapToDouble(it -> it).max().orElse(0));
    double step = roundStep(highest / 4);
    this.ticks =
        logarithmic
            ? DoubleStream.iterate(0.1, it -> it < highest * 10, it -> it * 10).toArray()
            : DoubleStream.iterate(0, it -> it < highest + step, it -> it + step).toArray();
  }

  static String of(
      List<List<Double>> lines, boolean logarithmic, List<BenchReport.FaultCost> faults) {
    SvgChart chart = new SvgChart(lines, logarithmic);
    chart.shade(faults);
    chart.axes();
    chart.plot();
    return "<svg role='img' viewBox='0 0 " + WIDTH + " " + HEIGHT + "'>" + chart.svg + "</svg>";
  }

  static String colour(int line) {
    return "var(--line" + line % COLOURS + ")";
  }

  private void shade(List<BenchReport.FaultCost> faults) {
    for (int i = 0; i < faults.size(); i++) {
      BenchReport.FaultCost fault = faults.get(i);
      band("recovery", fault.endS(), fault.recoveredS(), "recovering from " + fault.fault());
      band("fault", fault.startS(), fault.endS(), fault.fault());
      svg.append(
          String.format(
              Locale.ROOT,
              "<text class='mark' x='%.1f' y='%d'>%d</text>",
              x(fault.startS()),
              TOP - 5,
              i + 1));
    }
  }

  private void band(String style, double fromS, double toS, String title) {
    svg.append(
        String.format(
            Locale.ROOT,
            "<rect class='%s' x='%.1f' y='%d' width='%.1f' height='%d'><title>%s</title></rect>",
            style,
            x(fromS),
            TOP,
            x(toS) - x(fromS),
            BOTTOM - TOP,
            HtmlReport.escape(title)));
  }

  private void axes() {
    for (double tick : ticks) {
      svg.append(
          String.format(
              Locale.ROOT,
              "<path class='grid' d='M%d %.1fH%d'/><text x='%d' y='%.1f' text-anchor='end'>%s</text>",
              LEFT,
              y(tick),
              RIGHT,
              LEFT - 8,
              y(tick) + 4,
              label(tick)));
    }
    int step = (int) Math.max(1, roundStep(seconds / 12.0));
    for (int second = 0; second <= seconds; second += step) {
      svg.append(
          String.format(
              Locale.ROOT,
              "<text x='%.1f' y='%d' text-anchor='middle'>%d s</text>",
              x(second),
              HEIGHT - 6,
              second));
    }
  }

  private void plot() {
    for (int line = 0; line < lines.size(); line++) {
      svg.append("<path class='line' stroke='").append(colour(line)).append("' d='");
      boolean drawing = false;
      for (int second = 0; second < seconds; second++) {
        double value = lines.get(line).get(second);
        // A second with no latency at all is a gap, not a fast one.
        boolean shown = value > 0 || !logarithmic;
        if (shown) {
          svg.append(
              String.format(
                  Locale.ROOT, "%s%.1f %.1f", drawing ? "L" : "M", x(second + 0.5), y(value)));
        }
        drawing = shown;
      }
      svg.append("'/>");
    }
  }

  private double x(double second) {
    return LEFT + (RIGHT - LEFT) * Math.min(second, seconds) / seconds;
  }

  private double y(double value) {
    double top = ticks[ticks.length - 1];
    double share =
        logarithmic
            ? Math.log(Math.max(value, ticks[0]) / ticks[0]) / Math.log(top / ticks[0])
            : value / top;
    return BOTTOM - (BOTTOM - TOP) * share;
  }

  /** The least of 1, 2 or 5 times a power of ten that is no smaller. */
  private static double roundStep(double least) {
    double power = Math.pow(10, Math.floor(Math.log10(least)));
    return DoubleStream.of(1, 2, 5, 10)
        .map(it -> it * power)
        .filter(it -> it >= least)
        .findFirst()
        .orElse(least);
  }

  private static String label(double value) {
    return value >= 1000
        ? String.format(Locale.ROOT, "%,.0f", value)
        : BigDecimal.valueOf(value).round(new MathContext(3)).stripTrailingZeros().toPlainString();
  }
}
