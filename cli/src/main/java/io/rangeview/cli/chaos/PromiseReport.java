package io.rangeview.cli.chaos;

import io.rangeview.bench.checker.ViolationKind;
import io.rangeview.bench.workload.HistoryListener;
import io.rangeview.bench.workload.HistoryReplay;
import io.rangeview.cli.console.TextTable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Counts the checks and violations of each promise in a recorded history. It reads nothing but that file. */
public final class PromiseReport implements HistoryListener {
    private static final int MAX_EXAMPLE_COUNT = 20;

    private final Map<Promise, Long> checkCounts = new EnumMap<>(Promise.class);
    private final Map<Promise, Long> violationCounts = new EnumMap<>(Promise.class);
    private final Set<Promise> openIntervals = EnumSet.noneOf(Promise.class);
    private final List<String> examples = new ArrayList<>();
    private String roundName = "before round 1";
    private int roundCount;
    private long acknowledgedWriteCount;
    private long failedWriteCount;
    private long answeredReadCount;
    private long unansweredReadCount;
    private long checkedRowCount;
    private boolean isFinished;

    PromiseReport() {}

    public static PromiseReport checkHistory(Path file) throws IOException {
        var report = new PromiseReport();
        HistoryReplay.replayHistory(file, report);
        return report;
    }

    @Override
    public void handleWrite(boolean isAcknowledged) {
        if (isAcknowledged) {
            acknowledgedWriteCount++;
            checkCounts.merge(Promise.P1, 1L, Long::sum);
        } else {
            failedWriteCount++;
        }
    }

    @Override
    public void handleRead(Read read) {
        checkedRowCount += read.rowCount();
        if (!read.isScan()) {
            answeredReadCount += read.isAnswered() ? 1 : 0;
            unansweredReadCount += read.isAnswered() ? 0 : 1;
        }
        read.violations().examples().forEach(example -> addExample(example.substring(example.indexOf(' ') + 1)));
        long violationCount = read.violations().totalCount();
        if (!read.isView()) {
            addCounts(Promise.P1, read.isAnswered() && !read.isScan() ? 1 : 0, violationCount);
        } else if (read.isScan()) {
            addCounts(Promise.P2, read.rowCount(), violationCount);
            addCounts(Promise.P3, read.rowCount(), violationCount);
        } else {
            countViewRead(read);
        }
    }

    @Override
    public void handleNote(String text) {
        String[] fields = text.split(" ", 3);
        switch (fields[0]) {
            case "round" -> {
                roundName = text;
                roundCount++;
            }
            case "begin" -> openIntervals.add(Promise.valueOf(fields[1]));
            case "end" -> openIntervals.remove(Promise.valueOf(fields[1]));
            case "passed" -> addCounts(Promise.valueOf(fields[1]), 1, 0);
            case "failed" -> {
                addCounts(Promise.valueOf(fields[1]), 1, 1);
                addExample(text);
            }
            case "finished" -> isFinished = true;
            default -> {}
        }
    }

    /** Returns why the history does not show a passed run, or empty if it does. */
    public Optional<String> findFailure() {
        List<String> violatedPromises = violationCounts.entrySet().stream()
                .filter(entry -> entry.getValue() > 0)
                .map(entry -> entry.getKey().name())
                .toList();
        if (!violatedPromises.isEmpty()) {
            return Optional.of("the history violates " + String.join(", ", violatedPromises));
        }
        return isFinished ? Optional.empty() : Optional.of("the history ends before the final check");
    }

    public void printReport(PrintWriter output) {
        output.printf(
                "%d rounds; writes: %d acknowledged, %d refused or unknown; reads: %d answered, %d unanswered; %d rows"
                        + " checked%n",
                roundCount,
                acknowledgedWriteCount,
                failedWriteCount,
                answeredReadCount,
                unansweredReadCount,
                checkedRowCount);
        var table = new TextTable("promise", "statement", "checks", "violations", "checked");
        for (Promise promise : Promise.values()) {
            table.addRow(
                    promise,
                    promise.getStatement(),
                    checkCounts.getOrDefault(promise, 0L),
                    violationCounts.getOrDefault(promise, 0L),
                    promise.getCheckedItems());
        }
        table.printTable(output);
        examples.forEach(output::println);
    }

    private void countViewRead(Read read) {
        Map<ViolationKind, Long> counts = read.violations().countsByKind();
        addCounts(Promise.P2, 1, read.violations().totalCount());
        if (openIntervals.contains(Promise.P4) && read.isAnswered()) {
            long oldValueCount = counts.getOrDefault(ViolationKind.OLD_VALUE, 0L);
            addCounts(Promise.P4, 1, oldValueCount + counts.getOrDefault(ViolationKind.STALE_ROW, 0L));
        }
        if (openIntervals.contains(Promise.P5) || read.isBuilding()) {
            addCounts(Promise.P5, 1, counts.getOrDefault(ViolationKind.MISSING_ROW, 0L));
        }
        if (openIntervals.contains(Promise.P6) && !read.isBuilding()) {
            addCounts(Promise.P6, 1, read.isAnswered() ? 0 : 1);
            if (!read.isAnswered()) {
                addExample("a view read got no answer while only one node was dead");
            }
        }
    }

    private void addCounts(Promise promise, long checkCount, long violationCount) {
        checkCounts.merge(promise, checkCount, Long::sum);
        violationCounts.merge(promise, violationCount, Long::sum);
    }

    private void addExample(String description) {
        String example = roundName + ": " + description;
        if (examples.size() < MAX_EXAMPLE_COUNT && !examples.contains(example)) {
            examples.add(example);
        }
    }
}
