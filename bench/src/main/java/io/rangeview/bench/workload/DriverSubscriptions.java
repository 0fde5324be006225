package io.rangeview.bench.workload;

import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import io.rangeview.bench.history.ShipmentModel;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.history.WorkloadException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** One {@link DriverSubscription} for each of the busiest drivers. Thread-safe. */
public final class DriverSubscriptions {
    private static final int MAX_CONCURRENT_SCANS = 32;

    private final RunState state;
    private final List<DriverSubscription> subscriptions;

    /** Returns once each subscription has its copy. */
    DriverSubscriptions(List<ShipmentClient> clients, ShipmentSchema schema, RunState state, int count) {
        int driverCount = state.getRecord().getModel().getKeyCount(ShipmentView.BY_DRIVER);
        if (count > driverCount) {
            throw new WorkloadException(
                    "the rows have " + driverCount + " drivers, which are too few for " + count + " subscriptions");
        }
        List<PreparedStatement> statements = clients.stream()
                .map(client -> client.prepareStatement(schema.formatSubscription(), true))
                .toList();
        this.state = state;
        this.subscriptions = IntStream.range(0, count)
                .mapToObj(key -> new DriverSubscription(
                        clients.get(key % clients.size()).getSession(),
                        statements.get(key % clients.size()),
                        state,
                        key))
                .toList();
        ParallelTasks.runTasks(
                MAX_CONCURRENT_SCANS,
                count,
                key -> waitForEnd(subscriptions.get(key).startQueries()),
                _ -> {});
    }

    /** Checks each whole copy, and returns a line for the user. */
    public String finishSubscriptions() {
        subscriptions.stream().map(DriverSubscription::stopQueries).toList().forEach(DriverSubscriptions::waitForEnd);
        state.setSubscriptions(null);
        state.throwIfClientFailed();
        return String.format(
                Locale.ROOT,
                "%,d subscriptions: %,d queries, %,d resets after the first",
                subscriptions.size(),
                subscriptions.stream()
                        .mapToLong(DriverSubscription::getQueryCount)
                        .sum(),
                subscriptions.stream()
                        .mapToLong(DriverSubscription::countRepeatedResets)
                        .sum());
    }

    /** Returns whether subscribers follow both ends of a move. */
    boolean followsMove(ShipmentView view, int oldKey, int newKey) {
        return view == ShipmentView.BY_DRIVER && Math.max(oldKey, newKey) < subscriptions.size();
    }

    /** See {@link DriverSubscription#waitForRow}. */
    CompletableFuture<Boolean> waitForRow(int key, int row, boolean expectsRow) {
        return key == ShipmentModel.NO_KEY
                ? CompletableFuture.completedFuture(true)
                : subscriptions.get(key).waitForRow(row, expectsRow);
    }

    private static void waitForEnd(CompletableFuture<Boolean> end) {
        try {
            end.orTimeout(Retries.DEFAULT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                    .join();
        } catch (CompletionException failure) {
            throw new WorkloadException("a subscription has not reached its end", failure);
        }
    }
}
