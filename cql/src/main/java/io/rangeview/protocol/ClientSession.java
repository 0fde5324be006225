package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.ProtocolConstants.ConsistencyLevel;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.ProtocolConstants.EventType;
import com.datastax.oss.protocol.internal.request.AuthResponse;
import com.datastax.oss.protocol.internal.request.Options;
import com.datastax.oss.protocol.internal.request.Register;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.AuthSuccess;
import com.datastax.oss.protocol.internal.response.Authenticate;
import com.datastax.oss.protocol.internal.response.Error;
import com.datastax.oss.protocol.internal.response.Ready;
import com.datastax.oss.protocol.internal.response.Supported;
import com.dynatrace.hash4j.hashing.Hashing;
import io.netty.channel.Channel;
import io.netty.util.concurrent.EventExecutor;
import io.rangeview.cluster.role.Role;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.memory.MemoryUse;
import io.rangeview.protocol.codec.FrameCompression;
import io.rangeview.protocol.codec.FrameHeader;
import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.PreparedStatement;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.plan.Failures;
import io.rangeview.query.system.SystemTables;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers one connection's requests. Confined to the connection's event loop.
 *
 * <pre>
 * NEW            -> READY           STARTUP, if no login is required
 * NEW            -> AWAITING_LOGIN  STARTUP
 * AWAITING_LOGIN -> CHECKING_LOGIN  AUTH_RESPONSE
 * CHECKING_LOGIN -> READY           the password is correct; otherwise the connection is closed
 * </pre>
 *
 * <p>OPTIONS is valid in every state, and all other requests only in READY.
 */
final class ClientSession {
    private static final List<String> EVENT_TYPES =
            List.of(EventType.SCHEMA_CHANGE, EventType.STATUS_CHANGE, EventType.TOPOLOGY_CHANGE);

    private static final Message READ_REFUSAL = ErrorResponses.createOverloaded(ReadWindow.EXCESS_CAUSE);
    private static final Message WRITE_REFUSAL =
            ErrorResponses.createOverloaded("the node has reached its limit of unfinished writes");

    private enum State {
        NEW("STARTUP"),
        AWAITING_LOGIN("AUTH_RESPONSE"),
        CHECKING_LOGIN("no request during the login"),
        READY("QUERY, PREPARE, EXECUTE, BATCH or REGISTER");

        private final String expectedRequests;

        State(String expectedRequests) {
            this.expectedRequests = expectedRequests;
        }
    }

    private final ServerContext server;
    private final Channel channel;
    private final EventExecutor loop;
    private final RequestTracker requests;
    private final PauseGuard pauseGuard;
    private final LateResponseGuard lateResponseGuard;
    private final ResponseWriter responses;
    private final WireFormat format;
    private final InFlightUsage usage;
    private final ReadWindow readWindow;
    private final ReadRetryLimiter readRetryLimiter;
    private final RequestPacer pacer;
    private final PlanMemoryQueue planMemoryQueue;
    private final Set<String> registeredEventTypes = new HashSet<>();
    private State state = State.NEW;
    private boolean isShell;
    private Driver driver = Driver.OTHER;
    private ClientState client;
    private volatile ClientAdvisor advisor = new ClientAdvisor(new DriverRelease("", ""), "-");

    ClientSession(
            ServerContext server,
            Channel channel,
            ResponseWriter responses,
            WireFormat format,
            InFlightUsage usage,
            ReadWindow readWindow,
            LinkProbe linkProbe,
            Consumer<Boolean> readingSuspender) {
        this.server = server;
        this.channel = channel;
        this.loop = channel.eventLoop();
        this.requests = new RequestTracker(
                server.database(), server.challenges(), server.settledSchema(), loop, System::nanoTime);
        String address = channel.remoteAddress() instanceof InetSocketAddress socketAddress
                ? socketAddress.getAddress().getHostAddress()
                : "-";
        this.pauseGuard = new PauseGuard(
                server.database()::findClusterTimeMicros,
                server.database()::confirmTimeMicros,
                server.clientOffsets(),
                address,
                loop);
        this.client = createClient(address, address);
        this.lateResponseGuard = new LateResponseGuard(channel, usage, linkProbe::probeLink);
        this.responses = responses;
        this.format = format;
        this.usage = usage;
        this.readWindow = readWindow;
        this.readRetryLimiter = new ReadRetryLimiter(server.database());
        MemoryAccount waitingMemory = server.database().getMemoryAccounts().getAccount(MemoryUse.WAITING_STATEMENTS);
        this.pacer = new RequestPacer(channel, server.database(), server.activity(), waitingMemory, readingSuspender);
        this.planMemoryQueue = new PlanMemoryQueue(channel, waitingMemory, server.statements()::canPrecedeWrites);
    }

    String getClientAddress() {
        return client.address();
    }

    /** Thread-safe. */
    @Nullable
    String getHint() {
        return advisor.getHint();
    }

    boolean isReady() {
        return state == State.READY;
    }

    boolean isJavaDriver() {
        return driver == Driver.JAVA;
    }

    boolean isRegisteredFor(String eventType) {
        return registeredEventTypes.contains(eventType);
    }

    /** Returns whether the role that logged in no longer exists, or has lost {@code LOGIN}. */
    boolean isLoginRevoked() {
        String roleName = client.roleName();
        return roleName != null
                && !client.isSuperuser()
                && server.database().getRoles().findLoggedInRole(roleName, client.roleId()) == null;
    }

    /** Records the header of a request, before its body arrives. */
    void recordStreamId(int streamId) {
        lateResponseGuard.recordStreamId(streamId);
    }

    void handleSentBytes() {
        lateResponseGuard.handleSentBytes();
    }

    /** Returns whether responses wait for room in the {@link ResponseQueue}. */
    boolean hasBlockedResponses() {
        return lateResponseGuard.hasBlockedResponses();
    }

    void handleClose() {
        lateResponseGuard.discardResponses();
    }

    /** Answers a request whose body is not decoded. */
    void refuseFrame(FrameHeader header, Message refusal) {
        lateResponseGuard.addRequest(header, QueryOptions.NO_TIMESTAMP);
        submitMessage(header, refusal);
    }

    private void submitMessage(FrameHeader header, Message message) {
        lateResponseGuard.recordFailure(header);
        lateResponseGuard.submitResponse(header, 0, () -> responses.writeMessage(header.streamId(), message));
    }

    /** Answers {@code request}, now or later, and then removes it from the connection's usage. */
    void handleRequest(FrameHeader header, Message request) {
        int streamId = header.streamId();
        switch (request) {
            case Options _ -> responses.writeMessage(streamId, createSupported());
            case Startup startup when state == State.NEW -> handleStartup(streamId, startup.options);
            case AuthResponse login when state == State.AWAITING_LOGIN -> startLogin(streamId, login);
            case Startup _, AuthResponse _ -> refuseUnexpectedRequest(header);
            case Register register
            when isReady() -> responses.writeMessage(streamId, registerForEvents(register.eventTypes));
            case Message _
            when isReady() -> {
                executeStatement(header, request);
                return;
            }
            default -> refuseUnexpectedRequest(header);
        }
        usage.removeRequest(header.bodyLength());
    }

    private void executeStatement(FrameHeader header, Message request) {
        long arrivalNanos = System.nanoTime();
        // A later page repeats the timestamp of the first.
        boolean isLaterPage = request instanceof StatementRequest page && page.options.pagingState() != null;
        lateResponseGuard.addRequest(
                header, isLaterPage ? QueryOptions.NO_TIMESTAMP : RequestTracker.getTimestampMicros(request));
        // The id can arrive again before the statement is dispatched.
        RequestPacer.WaitPolicy policy = lateResponseGuard.getWaitPolicy(header);
        boolean hasLowPriority = hasLowPriority();
        if (!hasLowPriority) {
            server.activity().recordNormalRequest();
        }
        if (request instanceof StatementRequest read && server.statements().isReadOnly(request)) {
            lateResponseGuard.recordRead(header);
            Pacing pacing = Pacing.classifyRead(read, hasLowPriority);
            ClientState arrivalClient = requests.startRead(request, client).withConnection(channel::isActive);
            readWindow.submitRead(
                    header.streamId(),
                    () -> lateResponseGuard.isAbandoned(header),
                    () -> pauseGuard.submitRead(
                            RequestTracker.getTimestampMicros(request),
                            pauseMicros -> dispatchStatement(
                                    header, request, pacing, policy, arrivalClient, arrivalNanos, pauseMicros)),
                    cause -> {
                        requests.finishRequest(request);
                        refuseRead(header, request, cause);
                    });
            return;
        }
        Pacing pacing = Pacing.classifyWrite(request, driver, hasLowPriority);
        boolean usesRoleLease = client.roleName() != null && !client.isSuperuser();
        advisor.recordWrite(request);
        requests.startWrite(
                request,
                client,
                arrivalClient -> pauseGuard.submitWrite(
                        RequestTracker.getTimestampMicros(request),
                        () -> usesRoleLease || server.statements().mayEvaluateTime(request),
                        pauseMicros -> dispatchStatement(
                                header, request, pacing, policy, arrivalClient, arrivalNanos, pauseMicros)));
    }

    /** Returns true, or refuses an {@code EXECUTE} for load and removes it from the connection's usage. Its values are not decoded yet. */
    boolean admitExecution(FrameHeader header, byte[] preparedId) {
        if (!isReady()) {
            return true;
        }
        Message refusal;
        if (server.statements().isPreparedRead(preparedId)) {
            refusal = readWindow.refusesReads() ? limitRetries(READ_REFUSAL, ConsistencyLevel.ONE) : null;
        } else {
            boolean waitsInPacer = Pacing.classifyByDriver(driver, false) != Pacing.ORDERED || hasLowPriority();
            refusal = !waitsInPacer && server.database().refuseIfOverloaded(true) ? WRITE_REFUSAL : null;
        }
        if (refusal == null) {
            return true;
        }
        if (!hasLowPriority()) {
            server.activity().recordNormalRequest();
        }
        refuseFrame(header, refusal);
        usage.removeRequest(header.bodyLength());
        return false;
    }

    private boolean hasLowPriority() {
        String roleName = client.roleName();
        Role role = roleName == null ? null : server.database().getRoles().findRole(roleName, client.roleId());
        return role != null && role.hasLowPriority();
    }

    private void refuseRead(FrameHeader header, Message request, String cause) {
        submitMessage(
                header,
                limitRetries(ErrorResponses.createOverloaded(cause), StatementDispatcher.getConsistency(request)));
        usage.removeRequest(header.bodyLength());
    }

    /** The shell retries nothing, and shows the text of {@code Overloaded}. */
    private Message limitRetries(Message readFailure, int consistency) {
        return isShell ? readFailure : readRetryLimiter.limitRetries(readFailure, consistency);
    }

    private void dispatchStatement(
            FrameHeader header,
            Message request,
            Pacing pacing,
            RequestPacer.WaitPolicy policy,
            ClientState arrivalClient,
            long arrivalNanos,
            long pauseMicros) {
        ClientState checkedClient = pauseMicros == 0
                ? arrivalClient
                : arrivalClient.withOrigin(arrivalClient.origin().withSuspectedPause(pauseMicros));
        TracedRequest trace = TracedRequest.startIfRequested(header, server.database(), arrivalNanos);
        Supplier<CompletableFuture<?>> statement = () -> server.statements().dispatchRequest(request, checkedClient);
        CompletableFuture<?> outcome = pacer.submitRequest(
                pacing,
                request,
                header.bodyLength(),
                policy,
                () -> planMemoryQueue.submitRequest(
                        request,
                        header.bodyLength(),
                        policy.mayBeAcknowledged(),
                        trace == null ? statement : () -> trace.runStatement(statement)));
        outcome.whenComplete((result, failure) -> {
            if (result instanceof QueryResult.Deferred(CompletableFuture<?> signal)) {
                Runnable starter = () -> dispatchStatement(
                        header, request, pacing, policy, arrivalClient.afterWait(), System.nanoTime(), pauseMicros);
                loop.execute(() -> deferRead(header, request, signal, starter));
            } else if (loop.inEventLoop()) {
                finishStatement(header, request, arrivalClient, arrivalNanos, trace, result, failure);
            } else {
                loop.execute(
                        () -> finishStatement(header, request, arrivalClient, arrivalNanos, trace, result, failure));
            }
        });
    }

    /** Until {@code signal} completes, the read counts only in {@link MemoryUse#WAITING_SUBSCRIPTIONS}, and so delays no other request. */
    private void deferRead(FrameHeader header, Message request, CompletableFuture<?> signal, Runnable starter) {
        readWindow.removeRead(header.streamId());
        Consumer<String> refuser = cause -> {
            requests.finishRequest(request);
            refuseRead(header, request, cause);
        };
        MemoryAccount memory = server.database().getMemoryAccounts().getAccount(MemoryUse.WAITING_SUBSCRIPTIONS);
        // The wait holds the decoded cursor beside the request.
        long byteCount = 2L * PlanMemoryQueue.estimateBytes(request, header.bodyLength());
        if (!memory.tryReserveBytes(byteCount)) {
            signal.cancel(false);
            refuser.accept("the node has no memory for a further waiting subscription");
            return;
        }
        usage.removeRequest(header.bodyLength());
        var _ = signal.whenCompleteAsync(
                (_, _) -> {
                    memory.releaseBytes(byteCount);
                    String cause =
                            channel.isActive() ? usage.tryAddRequest(header.bodyLength()) : "the connection is closed";
                    if (cause == null) {
                        readWindow.submitRead(
                                header.streamId(), () -> lateResponseGuard.isAbandoned(header), starter, refuser);
                    } else {
                        requests.finishRequest(request);
                        submitMessage(header, ErrorResponses.createOverloaded(cause));
                    }
                },
                loop);
    }

    private void finishStatement(
            FrameHeader header,
            Message request,
            ClientState arrivalClient,
            long arrivalNanos,
            @Nullable TracedRequest trace,
            @Nullable Object result,
            @Nullable Throwable failure) {
        requests.finishRequest(request);
        advisor.recordAnswer(request);
        int rowBytes = result instanceof QueryResult.Rows rows ? ResponseEncoder.countRowBytes(rows) : 0;
        readWindow.recordResponse(header.streamId(), rowBytes);
        try {
            Message refusal = lateResponseGuard.mustWait(header) ? responses.findRefusal(request, rowBytes) : null;
            if (refusal != null) {
                submitMessage(header, refusal);
            } else {
                if (failure != null) {
                    lateResponseGuard.recordFailure(header);
                }
                lateResponseGuard.submitResponse(
                        header,
                        rowBytes,
                        () -> writeOutcome(header.streamId(), request, arrivalClient, trace, result, failure));
            }
        } finally {
            usage.removeRequest(header.bodyLength());
        }
        server.statements().logRequest(request, client, System.nanoTime() - arrivalNanos, failure);
    }

    private void writeOutcome(
            int streamId,
            Message request,
            ClientState arrivalClient,
            @Nullable TracedRequest trace,
            @Nullable Object result,
            @Nullable Throwable failure) {
        try {
            UUID traceId = trace == null
                    ? null
                    : trace.finishTrace(
                            client.address(), server.statements().formatForLog(request, arrivalClient), result);
            Message challenge = failure != null && Failures.getCause(failure) instanceof QueryException.Challenge cause
                    ? requests.startChallenge(request, arrivalClient, cause)
                    : null;
            if (challenge != null) {
                responses.writeMessage(streamId, challenge);
            } else if (failure != null) {
                writeFailure(streamId, traceId, request, failure);
            } else if (result instanceof PreparedStatement statement) {
                responses.writePrepared(streamId, traceId, request, statement);
            } else {
                if (result instanceof QueryResult.SetKeyspace use) {
                    client = client.withKeyspace(use.keyspace());
                }
                responses.writeResult(streamId, traceId, request, (QueryResult) Objects.requireNonNull(result));
            }
        } catch (RuntimeException exception) {
            writeFailure(streamId, null, request, exception);
        }
    }

    private void writeFailure(int streamId, @Nullable UUID traceId, Message request, Throwable failure) {
        Message response = server.statements().describeFailure(request, failure);
        if (request instanceof StatementRequest read && server.statements().isReadOnly(request)) {
            response = limitRetries(response, read.consistency);
        }
        Message sentResponse = isShell ? ErrorResponses.preserveText(response) : response;
        if (response instanceof Error error
                && sentResponse instanceof Error sentError
                && sentError.code != error.code) {
            server.errors().countRefusal(error.code);
        }
        responses.writeMessage(streamId, traceId, sentResponse);
    }

    private static Message createSupported() {
        return new Supported(Map.of(
                Startup.CQL_VERSION_KEY,
                List.of(SystemTables.CQL_VERSION),
                Startup.COMPRESSION_KEY,
                FrameCompression.listAlgorithms(),
                "PROTOCOL_VERSIONS",
                List.of("4/v4", "5/v5")));
    }

    private void handleStartup(int streamId, Map<String, String> options) {
        String algorithm = options.getOrDefault(Startup.COMPRESSION_KEY, "");
        FrameCompression compression = FrameCompression.listAvailable().stream()
                .filter(candidate -> candidate.algorithm().equalsIgnoreCase(algorithm))
                .findAny()
                .orElse(null);
        if (compression == null && !algorithm.isEmpty()) {
            responses.writeMessage(
                    streamId,
                    ErrorResponses.createProtocolError("compression must be in " + FrameCompression.listAlgorithms()
                            + " or absent, got " + algorithm));
            return;
        }
        DriverRelease release = DriverRelease.fromStartupOptions(options);
        driver = release.getDriver();
        int version = format.getEncoder().getVersion();
        if (version == ProtocolConstants.Version.V5 && release.startsWithUnusableVersion5()) {
            responses.writeMessage(
                    streamId,
                    ErrorResponses.createProtocolError(
                            "Invalid or unsupported protocol version (5); scylla-driver 3.29.4 to 3.29.12 loses responses with it, so use version 4"));
            return;
        }
        // The Python driver closes a connection if a read ends within a segment header.
        if (version == ProtocolConstants.Version.V5
                && server.versionProbes().tryConsumeProbe(client.address())
                && driver == Driver.PYTHON) {
            responses.writeMessage(
                    streamId,
                    ErrorResponses.createProtocolError(
                            "Invalid or unsupported protocol version (5); the Python driver gets it only if it sets protocol_version"));
            return;
        }
        responses.writeMessage(streamId, startUp(options, release));
        format.finishNegotiation(compression);
    }

    private Message startUp(Map<String, String> options, DriverRelease release) {
        isShell = CqlServer.SHELL_APPLICATION_NAME.equals(options.get("APPLICATION_NAME"));
        String clientId = options.get("CLIENT_ID");
        if (clientId != null) {
            client = createClient(clientId, client.address());
        }
        advisor = new ClientAdvisor(release, client.address());
        requests.setDriver(driver, clientId != null);
        if (release.reusesUnansweredStreamIds()) {
            lateResponseGuard.enableChecks();
        }
        client = client.withDriverTraits(
                driver.getTraits(release.version(), server.options().requestTimeout()));
        if (server.options().isLoginRequired()) {
            state = State.AWAITING_LOGIN;
            return new Authenticate(Authenticator.CLASS_NAME);
        }
        finishHandshake();
        return new Ready();
    }

    private void startLogin(int streamId, AuthResponse login) {
        state = State.CHECKING_LOGIN;
        Credentials credentials = Credentials.parseSaslPlain(login.token);
        if (credentials == null) {
            server.auditLog().logFailedLogin(null, client.address());
            refuseLogin(streamId, "the token must be SASL PLAIN");
            return;
        }
        CompletableFuture<Authenticator.Outcome> check =
                server.authenticator().checkCredentials(credentials, client.address());
        check.exceptionally(_ -> new Authenticator.Outcome.Refused())
                .thenAcceptAsync(outcome -> finishLogin(streamId, credentials.name(), outcome), loop);
    }

    private void finishLogin(int streamId, String name, Authenticator.Outcome outcome) {
        if (outcome instanceof Authenticator.Outcome.Accepted accepted) {
            Role role = accepted.role();
            client = role == null ? client.withSuperuser(name) : client.withRole(name, role.id());
        }
        if (outcome instanceof Authenticator.Outcome.Unavailable(String cause)) {
            abortLogin(streamId, ErrorResponses.createOverloaded(cause));
        } else if (outcome instanceof Authenticator.Outcome.Refused || isLoginRevoked()) {
            refuseLogin(streamId, "the user name or the password is incorrect");
        } else {
            finishHandshake();
            responses.writeMessage(streamId, new AuthSuccess(null));
        }
    }

    /**
     * Ends a login whose password was not checked. The Python driver takes any error at this step for a wrong password, and
     * never connects to the node again, so only the shell gets {@code error}.
     */
    void abortLogin(int streamId, Message error) {
        if (isShell) {
            responses.writeMessageAndClose(streamId, error);
        } else {
            server.errors().countError(ErrorCode.OVERLOADED);
            channel.close();
        }
    }

    private void finishHandshake() {
        state = State.READY;
        ChannelEviction.preventEviction(channel);
    }

    private void refuseLogin(int streamId, String cause) {
        responses.writeMessageAndClose(streamId, ErrorResponses.createError(ErrorCode.AUTH_ERROR, cause));
    }

    private Message registerForEvents(List<String> eventTypes) {
        for (String eventType : eventTypes) {
            if (!EVENT_TYPES.contains(eventType)) {
                return ErrorResponses.createProtocolError(
                        "event type must be in " + EVENT_TYPES + ", got " + eventType);
            }
        }
        registeredEventTypes.addAll(eventTypes);
        return new Ready();
    }

    private void refuseUnexpectedRequest(FrameHeader header) {
        String cause = "expected " + state.expectedRequests + ", got opcode " + header.opcode();
        responses.writeMessage(header.streamId(), ErrorResponses.createProtocolError(cause));
    }

    /** All connections with one {@code writerName} are one writer. Writer id 0 means no writer. */
    private static ClientState createClient(String writerName, String address) {
        long hash = Hashing.komihash5_0().hashCharsToLong(writerName);
        return new ClientState(null, hash == 0 ? 1 : hash, null).withAddress(address);
    }
}
