package io.rangeview.admin.service;

import io.rangeview.admin.BackupList;
import io.rangeview.backup.format.ArchiveSeries;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** The times that the archives of a location cover. {@code series} is in the order of the backups. */
record RestorableTimes(List<ArchiveSeries> series) {
    private static final long MICROS_PER_SECOND = TimeUnit.SECONDS.toMicros(1);

    /** Returns the newest backup whose archive covers {@code timeMicros}. */
    Optional<String> findBackupName(long timeMicros) {
        return series.reversed().stream()
                .filter(candidate -> candidate.findRound(timeMicros) != null)
                .map(ArchiveSeries::backupName)
                .findFirst();
    }

    /** Prefers a backup that covers {@code timeMicros} after {@code lossFilter}. The restore of any other reports its lost file. */
    Optional<String> findBackupName(long timeMicros, UnaryOperator<ArchiveSeries> lossFilter) {
        return series.reversed().stream()
                .filter(candidate -> candidate.findRound(timeMicros) != null
                        && lossFilter.apply(candidate).findRound(timeMicros) != null)
                .map(ArchiveSeries::backupName)
                .findFirst()
                .or(() -> findBackupName(timeMicros));
    }

    /** Returns the newest series that has a round after {@code lossFilter}. The order of the backups decides, and no clock. */
    Optional<ArchiveSeries> findNewestSeries(UnaryOperator<ArchiveSeries> lossFilter) {
        return series.reversed().stream()
                .map(lossFilter)
                .filter(candidate -> !candidate.rounds().isEmpty())
                .findFirst();
    }

    RestorableTimes mapSeries(UnaryOperator<ArchiveSeries> mapper) {
        return new RestorableTimes(series.stream().map(mapper).toList());
    }

    List<BackupList.Interval> listIntervals() {
        NavigableMap<Long, Long> endsByStart = new TreeMap<>();
        series.stream()
                .filter(candidate -> !candidate.rounds().isEmpty())
                .map(candidate -> candidate.rounds().getLast())
                .sorted(Comparator.comparingLong(ArchiveSeries.RoundName::startMicros))
                .forEach(round -> {
                    boolean continuesInterval = !endsByStart.isEmpty()
                            && round.startMicros() <= endsByStart.lastEntry().getValue();
                    endsByStart.merge(
                            continuesInterval ? endsByStart.lastKey() : round.startMicros(),
                            round.endMicros(),
                            Math::max);
                });
        List<BackupList.Interval> intervals = new ArrayList<>();
        endsByStart.forEach((startMicros, endMicros) -> {
            Instant start = Instant.ofEpochSecond(Math.ceilDiv(startMicros, MICROS_PER_SECOND));
            Instant end = Instant.ofEpochSecond(endMicros / MICROS_PER_SECOND);
            if (!start.isAfter(end)) {
                intervals.add(new BackupList.Interval(start.toString(), end.toString()));
            }
        });
        return intervals;
    }

    String describeIntervals() {
        List<String> intervals = listIntervals().stream()
                .map(interval -> interval.from() + " to " + interval.to())
                .toList();
        return intervals.isEmpty()
                ? "it has none, which backup --continuous starts"
                : "it covers " + String.join(", and ", intervals);
    }
}
