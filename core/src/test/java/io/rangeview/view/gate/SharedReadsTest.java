package io.rangeview.view.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.Reply;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.KeyRange;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.view.gate.ViewSnapshotReader.Outcome;
import io.rangeview.view.stream.ProbeStamp;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Each read is named by its arrival. */
final class SharedReadsTest {
    private static final ReadRequest REQUEST =
            ModelRow.createRequest(ShipmentCluster.DRIVER_VIEW, 0, KeyRange.ofPrefix(new byte[] {1}), false, 10, true);

    private final ShardRuntime runtime =
            new ShipmentCluster(1, 3).getMachine(0).getProcess().getShard(0);
    private final ArrayDeque<Scan> scans = new ArrayDeque<>();
    private final List<Long> answeredArrivals = new ArrayList<>();
    private final List<Integer> chargedByteCounts = new ArrayList<>();
    private final SharedReads reads = new SharedReads(
            (_, runStarter, _, callback) -> scans.add(new Scan(runStarter, callback)), chargedByteCounts::add);

    private record Scan(Supplier<ProofRequirement> runStarter, Consumer<Outcome> callback) {
        /** Returns the arrival that the gate must satisfy. */
        long startRun() {
            return runStarter.get().arrival().monotonicNanos();
        }

        void returnRows(int byteCount) {
            callback.accept(new Outcome(new Reply.Success(new ReadResult(1, new byte[byteCount], null, List.of()))));
        }
    }

    @Test
    void scanSatisfiesTheLatestArrivalAndAnswersAll() {
        startReads(1, 3, 2);

        assertThat(scans.element().startRun()).isEqualTo(3);
        scans.remove().returnRows(10);

        assertThat(answeredArrivals).containsExactly(1L, 3L, 2L);
        assertThat(chargedByteCounts).containsExactly(10, 10);
        assertThat(scans).isEmpty();
    }

    @Test
    void readsThatJoinDuringAScanShareTheNextOne() {
        startReads(1);
        scans.element().startRun();
        startReads(2, 3);

        scans.remove().returnRows(10);

        assertThat(answeredArrivals).containsExactly(1L);
        assertThat(scans).singleElement().extracting(Scan::startRun).isEqualTo(3L);
        scans.remove().returnRows(10);
        assertThat(answeredArrivals).containsExactly(1L, 2L, 3L);
    }

    @Test
    void refusalAnswersOneRead() {
        startReads(1, 2, 3);

        scans.remove().callback().accept(new Outcome(Reply.createUnavailable("it is too late")));

        assertThat(answeredArrivals).containsExactly(1L);
        assertThat(scans).map(Scan::startRun).containsExactly(2L, 3L);
    }

    @Test
    void largeResultAnswersOneRead() {
        startReads(1, 2, 3);
        scans.element().startRun();

        scans.remove().returnRows(SharedReads.MAX_SHARED_RESULT_BYTES + 1);

        assertThat(answeredArrivals).containsExactly(3L);
        assertThat(scans).map(Scan::startRun).containsExactly(1L, 2L);
    }

    private void startReads(long... arrivals) {
        for (long arrival : arrivals) {
            var requirement = new ProofRequirement(runtime, REQUEST, 0, 1, new ProbeStamp(arrival, 0), 0, 0);
            reads.startRead(requirement, 0, _ -> answeredArrivals.add(arrival));
        }
    }
}
