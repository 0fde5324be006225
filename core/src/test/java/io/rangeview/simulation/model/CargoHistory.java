package io.rangeview.simulation.model;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * The versions of some {@link Cargo} rows, and the check of a page of totals against them. A version's number is its write timestamp, so the highest one wins.
 *
 * <p>Each row has its own field of bits in {@code weight}, which holds its version and a 1 in the lowest bit. So a sum shows which rows it contains, how
 * often, and in which version. A page must contain each row once, in the group of a version that is recent enough, unless such a version is absent from the page's groups.
 */
public final class CargoHistory {
    public static final int ROW_COUNT = 48;

    private static final int FIELD_BITS = 16;
    private static final int COUNT_BITS = 2;

    /** An expiry is rounded to a second. */
    private static final long ROUNDING_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final List<List<Version>> versionsByRow = IntStream.range(0, ROW_COUNT)
            .<List<Version>>mapToObj(_ -> new ArrayList<>())
            .toList();

    /** One write of one row. */
    public static final class Version {
        private final int number;
        private final int depot;
        private final int status;
        private final long ttlNanos;
        private final long sendNanos;
        private long acknowledgementNanos = Long.MAX_VALUE;
        private boolean isRefused;

        private Version(int number, int depot, int status, int ttlSeconds, long sendNanos) {
            this.number = number;
            this.depot = depot;
            this.status = status;
            this.ttlNanos = TimeUnit.SECONDS.toNanos(ttlSeconds);
            this.sendNanos = sendNanos;
        }

        public int getNumber() {
            return number;
        }

        public void markAcknowledged(long nowNanos) {
            acknowledgementNanos = nowNanos;
        }

        public void markRefused() {
            isRefused = true;
        }

        private boolean isDelete() {
            return depot < 0;
        }
    }

    /**
     * The times of one page.
     *
     * @param oldestNanos the page must include the writes and expiries before this time
     * @param selector whether the page has the group of a depot and a status
     */
    public record Page(long oldestNanos, long endNanos, long clockErrorNanos, BiPredicate<Integer, Integer> selector) {}

    public Version addInsert(int row, int depot, int status, int ttlSeconds, long nowNanos) {
        List<Version> versions = versionsByRow.get(row);
        versions.add(new Version(versions.size() + 1, depot, status, ttlSeconds, nowNanos));
        return versions.getLast();
    }

    public Version addDelete(int row, long nowNanos) {
        return addInsert(row, -1, -1, 0, nowNanos);
    }

    public static BigInteger computeWeight(int row, Version version) {
        return BigInteger.valueOf((long) version.number << COUNT_BITS | 1).shiftLeft(row * FIELD_BITS);
    }

    /** Returns the violation that {@code groups} show, or null. */
    public String findViolation(List<Cargo.Group> groups, Page page) {
        boolean[] isSeen = new boolean[ROW_COUNT];
        for (Cargo.Group group : groups) {
            int rowCount = 0;
            for (int row = 0; row < ROW_COUNT; row++) {
                int field = group.weight().shiftRight(row * FIELD_BITS).intValue() & ((1 << FIELD_BITS) - 1);
                if (field == 0) {
                    continue;
                }
                if (isSeen[row] || field % (1 << COUNT_BITS) != 1) {
                    return "row " + row + " does not count exactly once";
                }
                if (!mayShowVersion(row, field >> COUNT_BITS, group, page)) {
                    return "row " + row + " counts with its version " + (field >> COUNT_BITS) + " in " + group;
                }
                isSeen[row] = true;
                rowCount++;
            }
            if (rowCount == 0 || rowCount != group.rowCount() || group.feeCount() < 0 || group.feeCount() > rowCount) {
                return "the sum of " + group + " contains " + rowCount + " rows";
            }
        }
        return IntStream.range(0, ROW_COUNT)
                .filter(row -> !isSeen[row] && !mayBeAbsent(row, page))
                .mapToObj(row -> "row " + row + " counts nowhere")
                .findFirst()
                .orElse(null);
    }

    private boolean mayShowVersion(int row, int number, Cargo.Group group, Page page) {
        return listCandidates(row, page).stream()
                .anyMatch(version -> version.number == number
                        && version.depot == group.depot()
                        && version.status == group.status()
                        && page.selector().test(version.depot, version.status)
                        && !mustHaveExpired(version, page));
    }

    private boolean mayBeAbsent(int row, Page page) {
        return findRequiredNumber(row, page) == 0
                || listCandidates(row, page).stream()
                        .anyMatch(version -> version.isDelete()
                                || !page.selector().test(version.depot, version.status)
                                || mayHaveExpired(version, page));
    }

    private List<Version> listCandidates(int row, Page page) {
        int requiredNumber = findRequiredNumber(row, page);
        return versionsByRow.get(row).stream()
                .filter(version -> version.number >= requiredNumber && !version.isRefused)
                .toList();
    }

    private int findRequiredNumber(int row, Page page) {
        return versionsByRow.get(row).stream()
                .filter(version -> version.acknowledgementNanos < page.oldestNanos())
                .mapToInt(Version::getNumber)
                .max()
                .orElse(0);
    }

    private static boolean mayHaveExpired(Version version, Page page) {
        return version.ttlNanos != 0
                && version.sendNanos + version.ttlNanos - ROUNDING_NANOS - 2 * page.clockErrorNanos()
                        <= page.endNanos();
    }

    private static boolean mustHaveExpired(Version version, Page page) {
        return version.ttlNanos != 0
                && version.acknowledgementNanos
                        < page.oldestNanos() - version.ttlNanos - ROUNDING_NANOS - 2 * page.clockErrorNanos();
    }
}
