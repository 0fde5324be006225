package io.rangeview.protocol;

import io.rangeview.query.api.DriverTraits;
import java.time.Duration;
import java.util.Locale;

/** The drivers whose retries and default timestamps are known. */
enum Driver {
    /** Takes a new timestamp for each attempt. */
    JAVA,
    NODE,
    /** Resends any request to another node when its connection breaks. */
    PYTHON,
    /** Takes a new timestamp for each attempt, and has only blocking calls. Its older releases send no name. */
    GOCQL,
    OTHER;

    /** Half of its default read timeout. Its {@code result.rows} has only the first page, and many programs read no other. */
    private static final Duration NODE_PAGE_TIMEOUT = Duration.ofSeconds(6);

    /** Returns the driver that sends {@code driverName} as its {@code DRIVER_NAME}. */
    static Driver parseName(String driverName) {
        String name = driverName.toLowerCase(Locale.ROOT);
        if (name.contains("java driver")) {
            return JAVA;
        }
        if (name.contains("node.js driver")) {
            return NODE;
        }
        if (name.isEmpty() || name.contains("gocql")) {
            return GOCQL;
        }
        return name.contains("python driver") ? PYTHON : OTHER;
    }

    DriverTraits getTraits(String version, Duration requestTimeout) {
        boolean readsPageMetadata = this == JAVA ? version.startsWith("4.") : isSupported();
        return new DriverTraits(
                isSupported(),
                this == NODE || this == PYTHON,
                this == NODE,
                readsPageMetadata,
                this == NODE ? NODE_PAGE_TIMEOUT : requestTimeout);
    }

    /** Returns whether its default timestamps increase even if its clock steps back. */
    boolean isMonotonicByDefault() {
        return isSupported();
    }

    /** Returns whether the tests run this driver, so that its handling of metadata and errors is known. */
    boolean isSupported() {
        return this != GOCQL && this != OTHER;
    }
}
