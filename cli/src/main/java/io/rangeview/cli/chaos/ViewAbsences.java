package io.rangeview.cli.chaos;

import io.rangeview.bench.history.ShipmentView;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** The periods between the drop of a view and its creation, from which the views of a restored time follow. One thread uses it. */
final class ViewAbsences {
    private final List<Absence> absences = new ArrayList<>();
    private Runnable absenceListener = () -> {};

    private record Absence(
            ShipmentView view, Instant dropStart, Instant dropEnd, Instant createStart, Instant createEnd) {}

    /** {@code listener} runs while a view is absent. */
    void setAbsenceListener(Runnable listener) {
        absenceListener = listener;
    }

    void recreateView(ShipmentView view, Runnable dropTask, Runnable createTask) {
        Instant dropStart = Instant.now();
        dropTask.run();
        Instant dropEnd = Instant.now();
        absenceListener.run();
        Instant createStart = Instant.now();
        createTask.run();
        absences.add(new Absence(view, dropStart, dropEnd, createStart, Instant.now()));
    }

    /** Returns whether the schema of {@code time} may have {@code view}, or with false for {@code isPresent} may lack it. */
    boolean allowsState(ShipmentView view, Instant time, boolean isPresent) {
        Instant earliestTime = time.minus(ArchiveCheck.CLOCK_MARGIN);
        Instant latestTime = time.plus(ArchiveCheck.CLOCK_MARGIN);
        List<Absence> viewAbsences =
                absences.stream().filter(absence -> absence.view() == view).toList();
        return isPresent
                ? viewAbsences.stream()
                        .noneMatch(absence -> !absence.dropEnd().isAfter(earliestTime)
                                && !absence.createStart().isBefore(latestTime))
                : viewAbsences.stream()
                        .anyMatch(absence -> absence.dropStart().isBefore(latestTime)
                                && absence.createEnd().isAfter(earliestTime));
    }
}
