package io.rangeview.protocol;

import io.rangeview.query.api.DriverTraits;
import java.util.Locale;

/** The drivers whose retries and default timestamps are known. */
enum Driver {
    /** Takes a new timestamp for each attempt. */
    JAVA,
    NODE,
    /** Resends any request to another node when its connection breaks. */
    PYTHON,
    OTHER;

    /** Returns the driver that sends {@code driverName} as its {@code DRIVER_NAME}. */
    static Driver parseName(String driverName) {
        String name = driverName.toLowerCase(Locale.ROOT);
        if (name.contains("java driver")) {
            return JAVA;
        }
        if (name.contains("node.js driver")) {
            return NODE;
        }
        return name.contains("python driver") ? PYTHON : OTHER;
    }

    DriverTraits getTraits() {
        return new DriverTraits(this != OTHER, this == NODE || this == PYTHON, this == NODE);
    }

    /** Returns whether its default timestamps increase even if its clock steps back. */
    boolean isMonotonicByDefault() {
        return this != OTHER;
    }
}
