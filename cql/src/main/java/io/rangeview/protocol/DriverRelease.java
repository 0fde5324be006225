package io.rangeview.protocol;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** The {@code DRIVER_NAME} and {@code DRIVER_VERSION} of a client, and the known bugs of that release. Each is empty if the client sends none. */
record DriverRelease(String name, String version) {
    private static final Pattern NUMBER = Pattern.compile("\\d{1,9}");

    static DriverRelease fromStartupOptions(Map<String, String> options) {
        return new DriverRelease(options.getOrDefault("DRIVER_NAME", ""), options.getOrDefault("DRIVER_VERSION", ""));
    }

    Driver getDriver() {
        return Driver.parseName(name);
    }

    /** Returns whether it gives the stream id of a request that timed out to another one. */
    boolean reusesUnansweredStreamIds() {
        return getDriver() == Driver.PYTHON && (isScyllaFork() ? isBefore(3, 24, 6) : isBefore(3, 26));
    }

    /** Returns whether it starts with protocol version 5, and yet drops the bytes of an incomplete segment header. */
    boolean startsWithUnusableVersion5() {
        return getDriver() == Driver.PYTHON && isScyllaFork() && !isBefore(3, 29, 4) && isBefore(3, 29, 13);
    }

    private boolean isScyllaFork() {
        return name.toLowerCase(Locale.ROOT).startsWith("scylla");
    }

    private boolean isBefore(int... otherNumbers) {
        int[] numbers = NUMBER.matcher(version)
                .results()
                .limit(otherNumbers.length)
                .mapToInt(number -> Integer.parseInt(number.group()))
                .toArray();
        return Arrays.compare(numbers, otherNumbers) < 0;
    }
}
