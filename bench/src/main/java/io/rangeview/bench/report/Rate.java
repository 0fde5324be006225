package io.rangeview.bench.report;

/** The offered load of one measurement. */
public sealed interface Rate {
    /** A closed loop, which finds the peak. */
    record Maximum() implements Rate {}

    /** An open loop at a fixed rate. */
    record Fixed(int writesPerSecond) implements Rate {}

    /** An open loop at a share of the rate that the run's first measurement achieved. */
    record Relative(int percent) implements Rate {}

    /** Parses {@code max}, a positive integer, or a positive integer followed by {@code %}. */
    static Rate parseRate(String text) {
        if (text.equals("max")) {
            return new Maximum();
        }
        if (text.matches("[1-9][0-9]{0,8}")) {
            return new Fixed(Integer.parseInt(text));
        }
        if (text.matches("[1-9][0-9]{0,2}%")) {
            return new Relative(Integer.parseInt(text.replace("%", "")));
        }
        throw new IllegalArgumentException("rate must be max, a positive integer or a percentage, got '" + text + "'");
    }
}
