package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.response.error.Unprepared;
import io.netty.util.concurrent.EventExecutor;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.coordinator.Database;
import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.RequestOrigin;
import io.rangeview.request.Attempt;
import io.rangeview.request.IssueTime;
import io.rangeview.request.SessionSequence;
import io.rangeview.runtime.ClusterClock;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link RequestOrigin} of each statement of one connection: from the client's {@link OrderPayload}, or else from the
 * {@link ClientClock}. It also sends the connection's {@link Challenges}. Confined to the connection's event loop.
 */
final class RequestTracker {
    /** For how long a write waits for a later request to show that the client's clock has not stepped back. */
    static final long MAX_HOLD_MILLIS = 200;

    private final Database database;
    private final Challenges challenges;
    private final SettledSchema settledSchema;
    private final EventExecutor loop;
    private final LongSupplier nanoClock;
    private final ClientClock clientClock = new ClientClock();
    private final long connectionId;
    private final long connectionMicros;
    private final List<HeldWrite> heldWrites = new ArrayList<>(0);
    private @Nullable Future<?> holdTimer;
    private Driver driver = Driver.OTHER;

    /** Other connections of the driver read it. */
    private final AtomicLong prepareCount = new AtomicLong();

    private record HeldWrite(Message request, ClientState client, Consumer<ClientState> action) {}

    RequestTracker(
            Database database,
            Challenges challenges,
            SettledSchema settledSchema,
            EventExecutor loop,
            LongSupplier nanoClock) {
        this.database = database;
        this.challenges = challenges;
        this.settledSchema = settledSchema;
        this.loop = loop;
        this.nanoClock = nanoClock;
        this.connectionId = challenges.createConnectionId();
        this.connectionMicros = database.findClusterTimeMicros().orElse(0);
    }

    /** @param hasClientId whether the connection's writer is one driver instance, and not an address that several clocks may share */
    void setDriver(Driver newDriver, boolean hasClientId) {
        driver = newDriver;
        clientClock.describeWriter(hasClientId, newDriver.isMonotonicByDefault());
    }

    /** Records the arrival of a read, and returns {@code client} with its origin. */
    ClientState startRead(Message request, ClientState client) {
        ClientState arrivalClient = addOrigin(request, client, false);
        if (client.driverTraits().refreshesFields()) {
            arrivalClient = confirmResend(request, arrivalClient);
        }
        releaseWritesIfTimely(request);
        return arrivalClient;
    }

    /** Records the arrival of any other request, and passes {@code client} with its origin to {@code action}, usually at once. */
    void startWrite(Message request, ClientState client, Consumer<ClientState> action) {
        if (request instanceof Prepare) {
            prepareCount.incrementAndGet();
        }
        long timestampMicros = getTimestampMicros(request);
        if (clientClock.hasFallen(timestampMicros)
                && isEstimated(request)
                && clientClock.mayHaveStepped(timestampMicros, getMonotonicMicros())) {
            heldWrites.add(new HeldWrite(request, client, action));
            if (holdTimer == null) {
                holdTimer = loop.schedule(() -> releaseWrites(false), MAX_HOLD_MILLIS, TimeUnit.MILLISECONDS);
            }
            return;
        }
        ClientState arrivalClient = confirmResend(request, addOrigin(request, client, false));
        releaseWritesIfTimely(request);
        action.accept(arrivalClient);
    }

    void finishRequest(Message request) {
        if (isEstimated(request)) {
            clientClock.addAnswer(getTimestampMicros(request));
        }
    }

    /**
     * Returns the response that asks the driver to resend {@code request}, or null if that was a resend already, or if a resend would prove nothing.
     *
     * @param client as {@link #startWrite} passed it
     */
    @Nullable
    Message startChallenge(Message request, ClientState client, QueryException.Challenge cause) {
        Attempt attempt = client.origin().attempt();
        if (attempt == null || attempt.isConfirmed()) {
            return null;
        }
        // gocql also resends a batch whose call has returned, so only a slow clock, which would always fail, gets a
        // challenge.
        boolean hasSlowClock = attempt.isOld() && !client.origin().issueTime().isDelayed();
        if (attempt.declaration() == Attempt.Declaration.BLOCKING_BATCH && !hasSlowClock) {
            return null;
        }
        Message response = Challenges.createResponse(driver, request, String.valueOf(cause.getMessage()));
        AtomicLong counter = prepareCount;
        long oldCount = counter.get();
        challenges.addChallenge(
                hashChallengedRequest(request, client),
                getTimestampMicros(request),
                new Challenges.Challenge(
                        client.origin(),
                        database.getMetadata().schema(),
                        database.findClusterTimeMicros().orElse(connectionMicros),
                        response instanceof Unprepared ? () -> counter.get() > oldCount : null));
        return response;
    }

    static long getTimestampMicros(Message request) {
        if (request instanceof StatementRequest statement) {
            return statement.options.timestampMicros();
        }
        return request instanceof Batch batch ? batch.defaultTimestamp : QueryOptions.NO_TIMESTAMP;
    }

    /** @param isClockSteady whether a later request has shown that the client's clock has not stepped back */
    private ClientState addOrigin(Message request, ClientState client, boolean isClockSteady) {
        long timestampMicros = getTimestampMicros(request);
        if (timestampMicros == QueryOptions.NO_TIMESTAMP) {
            return addSequenceOrigin(findOrderPayload(request), client);
        }
        // In this order, a preemption between the two clocks cannot make the issue time later.
        OptionalLong clusterMicros = database.findClusterTimeMicros();
        long monotonicMicros = getMonotonicMicros();
        long nowMicros = clusterMicros.orElseGet(() -> TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()));
        OrderPayload payload = findOrderPayload(request);
        Attempt.Declaration declaration = getDeclaration(request);
        long sendMicros = timestampMicros;
        IssueTime issueTime = IssueTime.UNKNOWN;
        if (payload != null && declaration != Attempt.Declaration.NONE) {
            sendMicros += payload.elapsedMicros();
            issueTime = IssueTime.createMonotonic(
                    clusterMicros.isPresent() ? nowMicros - payload.elapsedMicros() : issueTime.latestMicros());
        } else {
            clientClock.addRequest(timestampMicros, monotonicMicros);
            if (clusterMicros.isPresent()) {
                issueTime = clientClock.estimateIssueTime(timestampMicros, monotonicMicros, nowMicros, isClockSteady);
            }
        }
        // The generator's later writes would lose to a timestamp that the application has set ahead of it.
        boolean isOfGenerator =
                declaration != Attempt.Declaration.NONE || timestampMicros <= nowMicros + ClusterClock.TOLERANCE_MICROS;
        if (driver == Driver.GOCQL && payload == null && isApplyCorrected()) {
            declaration = getBlockingDeclaration(request);
        }
        Attempt attempt = new Attempt(
                payload != null && payload.generatorId() != 0 && isOfGenerator
                        ? payload.generatorId()
                        : client.writerId(),
                sendMicros,
                declaration,
                sendMicros < nowMicros - ClusterClock.TOLERANCE_MICROS,
                Attempt.Confirmation.NONE,
                findSequence(payload),
                0,
                driver == Driver.NODE && isApplyCorrected(),
                declaration == Attempt.Declaration.BLOCKING_BATCH && clusterMicros.isPresent()
                        ? estimateSteadyIssueMicros(timestampMicros, monotonicMicros, nowMicros)
                        : 0);
        long requestHash = driver == Driver.PYTHON ? RequestHashes.hashRequest(timestampMicros, request) : 0;
        return client.withOrigin(new RequestOrigin(
                issueTime,
                requestHash,
                connectionMicros,
                0,
                attempt,
                settledSchema.getSchema(),
                payload == null ? List.of() : payload.fencedTableNames()));
    }

    /** No request is sent before its connection is open, however slow a clock that is not yet measured may be. */
    private long estimateSteadyIssueMicros(long timestampMicros, long monotonicMicros, long nowMicros) {
        long micros = clientClock.estimateSteadyIssueMicros(timestampMicros, monotonicMicros, nowMicros);
        return micros != 0 ? micros : Math.max(timestampMicros, connectionMicros);
    }

    /** Without a driver timestamp, the sequence number of an ordered session is the time of the attempt. */
    private ClientState addSequenceOrigin(@Nullable OrderPayload payload, ClientState client) {
        SessionSequence sequence = findSequence(payload);
        if (payload == null || sequence == null) {
            return client;
        }
        Attempt attempt = new Attempt(
                client.writerId(),
                sequence.number(),
                Attempt.Declaration.NONE,
                false,
                Attempt.Confirmation.NONE,
                sequence);
        return client.withOrigin(new RequestOrigin(
                IssueTime.UNKNOWN,
                0,
                connectionMicros,
                0,
                attempt,
                settledSchema.getSchema(),
                payload.fencedTableNames()));
    }

    /** Release 0.4.0 cannot read an attempt that has one. */
    private @Nullable SessionSequence findSequence(@Nullable OrderPayload payload) {
        return payload != null && payload.sequence() != null && isApplyCorrected() ? payload.sequence() : null;
    }

    private boolean isApplyCorrected() {
        return database.getMetadata().features().activeVersion() >= FeatureVersions.CORRECTED_APPLY;
    }

    private ClientState confirmResend(Message request, ClientState client) {
        RequestOrigin origin = client.origin();
        if (origin.attempt() == null || !challenges.mayHaveChallenges()) {
            return client;
        }
        long requestHash = hashChallengedRequest(request, client);
        Challenges.Challenge challenge = challenges.removeChallenge(requestHash, getTimestampMicros(request));
        if (challenge == null) {
            boolean keepsTimestamp = driver == Driver.NODE && request instanceof StatementRequest;
            challenge = keepsTimestamp ? null : findChallengeOfOtherTimestamp(requestHash, origin);
        } else if (isEstimated(request)) {
            // The challenge itself has delayed the resend.
            origin = challenge.origin();
        }
        return challenge == null || challenge.awaitsPreparation()
                ? client
                : client.withOrigin(origin.toConfirmed(challenge.clusterMicros(), challenge.schema()));
    }

    /** All Python sessions of a host are one writer, and can send equal requests. Each has one connection to a node, on which it answers. */
    private long hashChallengedRequest(Message request, ClientState client) {
        return RequestHashes.hashRequest(driver == Driver.PYTHON ? connectionId : client.writerId(), request);
    }

    /**
     * The Java driver and gocql give the resend a new timestamp, as the Node driver does for a prepared batch. It must not be
     * confused with an equal statement of a backlog.
     */
    private Challenges.@Nullable Challenge findChallengeOfOtherTimestamp(long requestHash, RequestOrigin origin) {
        Challenges.Challenge challenge = challenges.findLatestChallenge(requestHash);
        Attempt attempt = Objects.requireNonNull(origin.attempt());
        if (challenge == null || attempt.isMonotonic()) {
            return null;
        }
        if (attempt.isBlocking()) {
            // Its challenges are frequent, and the next equal request may be a speculative execution of another call.
            boolean isAnswer = challenge.preparation() != null && !challenge.awaitsPreparation();
            return isAnswer && challenges.removeLatestChallenge(requestHash, challenge) ? challenge : null;
        }
        return challenge.preparation() != null
                        || (driver == Driver.JAVA && !origin.issueTime().isDelayed())
                ? challenge
                : null;
    }

    private void releaseWritesIfTimely(Message request) {
        if (!heldWrites.isEmpty()
                && isEstimated(request)
                && clientClock.isTimely(getTimestampMicros(request), getMonotonicMicros())) {
            releaseWrites(true);
        }
    }

    private void releaseWrites(boolean isClockSteady) {
        Objects.requireNonNull(holdTimer).cancel(false);
        holdTimer = null;
        List<HeldWrite> writes = List.copyOf(heldWrites);
        heldWrites.clear();
        for (HeldWrite write : writes) {
            write.action()
                    .accept(confirmResend(write.request(), addOrigin(write.request(), write.client(), isClockSteady)));
        }
    }

    private long getMonotonicMicros() {
        return TimeUnit.NANOSECONDS.toMicros(nanoClock.getAsLong());
    }

    /** Returns whether the {@link ClientClock} tracks {@code request}. */
    private static boolean isEstimated(Message request) {
        return getTimestampMicros(request) != QueryOptions.NO_TIMESTAMP
                && getDeclaration(request) == Attempt.Declaration.NONE;
    }

    private static Attempt.Declaration getDeclaration(Message request) {
        OrderPayload payload = findOrderPayload(request);
        return payload == null ? Attempt.Declaration.NONE : payload.getDeclaration(getTimestampMicros(request));
    }

    private static Attempt.Declaration getBlockingDeclaration(Message request) {
        return request instanceof Batch ? Attempt.Declaration.BLOCKING_BATCH : Attempt.Declaration.BLOCKING;
    }

    private static @Nullable OrderPayload findOrderPayload(Message request) {
        return request instanceof OrderPayload.Carrier carrier ? carrier.getOrderPayload() : null;
    }
}
