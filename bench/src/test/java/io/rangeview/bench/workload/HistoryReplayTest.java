package io.rangeview.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.bench.checker.ViolationKind;
import io.rangeview.bench.history.ObservedRow;
import io.rangeview.bench.history.Operation;
import io.rangeview.bench.history.PageQuery;
import io.rangeview.bench.history.RecordFixture;
import io.rangeview.bench.history.ShipmentColumn;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.history.WriteOutcome;
import io.rangeview.bench.workload.CheckedReader.ViewReadKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryReplayTest implements HistoryListener {
    private final RecordFixture fixture = new RecordFixture();
    private final HistoryWriter writer = new HistoryWriter(fixture.record);
    private final List<Set<ViolationKind>> violationsByRead = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();
    private Path file;
    private int row;
    private long moveNanos;

    /** Records an insert and an acknowledged driver move. */
    @BeforeEach
    void recordWrites(@TempDir Path directory) throws IOException {
        file = directory.resolve("history.gz");
        writer.openFile(file, RecordFixture.OPTIONS);
        row = fixture.insertRowFollowedBy(Operation.DRIVER_MOVE);
        fixture.writeRow(row, WriteOutcome.ACKNOWLEDGED);
        moveNanos = System.nanoTime();
        for (int version = 0; version < 2; version++) {
            writer.recordSend(row, version);
            writer.recordCompletion(row, WriteOutcome.ACKNOWLEDGED, moveNanos);
        }
    }

    @Test
    void oldKeyIsStaleAfterTenSecondsOrAtSerial() throws IOException {
        recordOldKeyRead(ViewReadKind.PAGE, Duration.ofSeconds(9));
        recordOldKeyRead(ViewReadKind.PAGE, Duration.ofSeconds(11));
        recordOldKeyRead(ViewReadKind.SERIAL, Duration.ofMillis(1));

        assertThat(replayFile())
                .containsExactly(Set.of(), Set.of(ViolationKind.STALE_ROW), Set.of(ViolationKind.STALE_ROW));
    }

    @Test
    void baseReadsKeepOldAndUnwrittenValues() throws IOException {
        ObservedRow damaged = fixture.createRow(row, 0, 1);
        damaged.values()[ShipmentColumn.NOTES.ordinal()] = ByteBuffer.wrap(new byte[] {1, 2});
        for (ObservedRow observed : List.of(fixture.createRow(row, 0, 1), fixture.createRow(row, 0), damaged)) {
            writer.recordBaseRead(moveNanos + 1, row, List.of(observed));
        }

        assertThat(replayFile())
                .containsExactly(Set.of(), Set.of(ViolationKind.LOST_WRITE), Set.of(ViolationKind.UNWRITTEN_VALUE));
    }

    @Test
    void viewScanWithoutRowIsReported() throws IOException {
        writer.recordScanBegin(null);
        writer.recordScanRow(fixture.createRow(row, 0, 1));
        writer.recordScanEnd();
        writer.recordScanBegin(ShipmentView.BY_DEPOT);
        writer.recordScanEnd();
        writer.recordNote("two\nlines");

        assertThat(replayFile()).containsExactly(Set.of(), Set.of(ViolationKind.MISSING_ROW));
        assertThat(notes).containsExactly("two lines");
    }

    @Test
    void truncatedFileIsRefused() throws IOException {
        writer.close();
        byte[] content = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(content, content.length - 10));

        assertThatThrownBy(this::replayFile).isInstanceOf(IOException.class);
    }

    @Override
    public void handleWrite(boolean isAcknowledged) {
        assertThat(isAcknowledged).isTrue();
    }

    @Override
    public void handleRead(Read read) {
        violationsByRead.add(read.violations().countsByKind().keySet());
    }

    @Override
    public void handleNote(String text) {
        notes.add(text);
    }

    private void recordOldKeyRead(ViewReadKind kind, Duration delay) {
        PageQuery query = PageQuery.ofRow(ShipmentView.BY_DRIVER, fixture.getDriver(row, 0), row);
        writer.recordPage(moveNanos + delay.toNanos(), kind, false, query, List.of(fixture.createRow(row, 0)));
    }

    private List<Set<ViolationKind>> replayFile() throws IOException {
        writer.close();
        HistoryReplay.replayHistory(file, this);
        return violationsByRead;
    }
}
