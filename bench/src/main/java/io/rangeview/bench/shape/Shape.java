package io.rangeview.bench.shape;

import static io.rangeview.bench.shape.TableLayout.REFERENCE;

import java.util.Arrays;
import java.util.Locale;

/** A table with its traffic. Each shape changes one property of the reference. */
@SuppressWarnings("ImmutableEnumChecker") // TableLayout and Traffic are records of immutable values.
public enum Shape {
    REFERENCE_ROWS("reference", REFERENCE),
    SMALL_ROWS("rows-100b", REFERENCE.withValues(6, 14)),
    UUID_KEYS("uuid-keys", REFERENCE.withKey(KeyLayout.RANDOM_UUID)),
    TEXT_KEYS("text-keys", REFERENCE.withKey(KeyLayout.TEXT)),
    CLUSTERED("clustered", REFERENCE.withKey(KeyLayout.CLUSTERED)),
    WIDE_ROWS("wide-rows", REFERENCE.withValues(100, 48).withRows(3_000)),
    ONE_VIEW("one-view", REFERENCE.withViews(1)),
    EIGHT_VIEWS("eight-views", REFERENCE.withViews(8)),
    HOT_ROW("hot-row", REFERENCE.withRows(1)),
    UNPREPARED("unprepared", REFERENCE, new Traffic.Updates(false), Shape.DEFAULT_IN_FLIGHT_COUNT),
    ONE_IN_FLIGHT("one-in-flight", REFERENCE, new Traffic.Updates(true), 1),
    ROW_READS("row-reads", REFERENCE, new Traffic.RowReads(), Shape.DEFAULT_IN_FLIGHT_COUNT),
    DRIVER_PAGES("pages-120", REFERENCE, new Traffic.Pages(120), 32),
    DEPOT_PAGES("pages-500", REFERENCE, new Traffic.Pages(500), 32),
    // Last, because its flushes and compactions would count toward the next shape.
    LARGE_ROWS("rows-100kb", REFERENCE.withValues(6, 17_000).withRows(1_000), new Traffic.Updates(true), 64);

    private static final int DEFAULT_IN_FLIGHT_COUNT = 512;

    private final String displayName;
    private final TableLayout layout;
    private final Traffic traffic;
    private final int inFlightCount;

    Shape(String displayName, TableLayout layout) {
        this(displayName, layout, new Traffic.Updates(true), DEFAULT_IN_FLIGHT_COUNT);
    }

    Shape(String displayName, TableLayout layout, Traffic traffic, int inFlightCount) {
        this.displayName = displayName;
        this.layout = layout;
        this.traffic = traffic;
        this.inFlightCount = inFlightCount;
    }

    public static Shape parseShape(String name) {
        return Arrays.stream(values())
                .filter(shape -> shape.displayName.equals(name.toLowerCase(Locale.ROOT)))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "a shape must be one of " + Arrays.toString(values()) + ", got '" + name + "'"));
    }

    TableLayout getLayout() {
        return layout;
    }

    Traffic getTraffic() {
        return traffic;
    }

    int getInFlightCount() {
        return inFlightCount;
    }

    @Override
    public String toString() {
        return displayName;
    }
}
