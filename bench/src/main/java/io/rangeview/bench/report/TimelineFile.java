package io.rangeview.bench.report;

import io.rangeview.bench.history.WorkloadException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Locale;
import java.util.stream.Collectors;

/** A CSV file with one client's statistics for each progress interval, stamped with the interval's end. */
public final class TimelineFile {
    private static final String HEADER = "unix_seconds,phase,writes_per_second,write_p50_millis,write_p99_millis,"
            + "write_max_millis,read_p99_millis,lag_p99_millis,lag_max_millis,error_count,refused_read_count,"
            + "error_counts\n";

    private final Path path;

    /** Creates or empties the file. */
    public TimelineFile(Path path) {
        this.path = path;
        writeText(HEADER, StandardOpenOption.TRUNCATE_EXISTING);
    }

    public void appendInterval(String phaseName, Statistics statistics) {
        String line = String.format(
                Locale.ROOT,
                "%.1f,%s,%.0f,%.2f,%.2f,%.2f,%.2f,%.2f,%.2f,%d,%d,%s\n",
                System.currentTimeMillis() / 1e3,
                phaseName,
                statistics.getWritesPerSecond(),
                statistics.writeLatency().p50Millis(),
                statistics.writeLatency().p99Millis(),
                statistics.writeLatency().maxMillis(),
                statistics.readLatency().p99Millis(),
                statistics.viewLag().p99Millis(),
                statistics.viewLag().maxMillis(),
                statistics.getErrorCount(),
                statistics.refusedReadCount(),
                statistics.errorCounts().entrySet().stream()
                        .map(entry -> entry.getKey() + "=" + entry.getValue())
                        .collect(Collectors.joining(";")));
        writeText(line, StandardOpenOption.APPEND);
    }

    private void writeText(String text, StandardOpenOption mode) {
        try {
            Files.writeString(path, text, StandardOpenOption.CREATE, mode);
        } catch (IOException exception) {
            throw new WorkloadException("cannot write the timeline file " + path, exception);
        }
    }
}
