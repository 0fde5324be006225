package io.rangeview.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Json;
import io.rangeview.node.NodeStatus;
import io.rangeview.transport.Channel;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Calls the admin API of one node. Thread-safe. Every method blocks, and throws {@link AdminException} on failure. */
public final class AdminClient {
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
    private static final int READ_TIMEOUT_MILLIS = 20_000;

    private final String host;
    private final int port;
    private final @Nullable ClientCredentials credentials;

    /** Creates a client that uses HTTPS, or plain HTTP if {@code credentials} is null. */
    public AdminClient(String host, int port, @Nullable ClientCredentials credentials) {
        this.host = host;
        this.port = port;
        this.credentials = credentials;
    }

    public NodeDescription describeNode() {
        return sendRequest("GET", "/v1/node", null, NodeDescription.class);
    }

    /** Returns this node's replicas and counters. */
    public NodeStatus getLocalStatus() {
        return sendRequest("GET", "/v1/node/status", null, NodeStatus.class);
    }

    public ClusterStatus getStatus() {
        return sendRequest("GET", "/v1/status", null, ClusterStatus.class);
    }

    /** Starts a repair and returns without waiting for it. */
    public JobStatus startRepair(JobRequest request) {
        return sendRequest("POST", "/v1/repair", request, JobStatus.class);
    }

    /** Starts a rebuild and returns without waiting for it. */
    public JobStatus startRebuild(JobRequest request) {
        return sendRequest("POST", "/v1/rebuild", request, JobStatus.class);
    }

    public JobStatus startBackup(BackupRequest request) {
        return sendRequest("POST", "/v1/backup", request, JobStatus.class);
    }

    public UndropResponse undropTables(UndropRequest request) {
        try {
            return sendRequest("POST", "/v1/undrop", request, UndropResponse.class);
        } catch (AdminException failure) {
            if (failure.getStatusCode() != AdminException.NO_RESPONSE
                    || failure.getCause() instanceof ConnectException) {
                throw failure;
            }
            throw new AdminException(failure.getMessage() + "; " + request.describeUnknownOutcome(), failure);
        }
    }

    public UndropResponse releaseRetainedTables(UndropRequest request) {
        return sendRequest("POST", "/v1/undrop/release", request, UndropResponse.class);
    }

    public StandbyStatus getStandbyStatus() {
        return sendRequest("GET", "/v1/standby", null, StandbyStatus.class);
    }

    public StandbyStatus startStandby(StandbyRequest.Start request) {
        return sendRequest("POST", "/v1/standby/start", request, StandbyStatus.class);
    }

    public StandbyStatus promoteStandby(StandbyRequest.Promote request) {
        return sendRequest("POST", "/v1/standby/promote", request, StandbyStatus.class);
    }

    public StandbyRequest.Fence startFence() {
        return sendRequest("POST", "/v1/fence", Map.of(), StandbyRequest.Fence.class);
    }

    public StandbyRequest.Fence advanceFence(StandbyRequest.Fence fence) {
        return sendRequest("POST", "/v1/fence/advance", fence, StandbyRequest.Fence.class);
    }

    public MessageResponse liftFence() {
        return sendRequest("POST", "/v1/fence/lift", Map.of(), MessageResponse.class);
    }

    public BackupList listBackups(String location) {
        return sendRequest("POST", "/v1/backup/list", BackupRequest.ofLocation(location), BackupList.class);
    }

    public JobStatus startRestore(BackupRequest request) {
        return sendRequest("POST", "/v1/restore", request, JobStatus.class);
    }

    public List<JobStatus> listJobs() {
        return List.of(sendRequest("GET", "/v1/jobs", null, JobStatus[].class));
    }

    public JobStatus getJob(long jobId) {
        return sendRequest("GET", "/v1/jobs/" + jobId, null, JobStatus.class);
    }

    public JobStatus pauseJob(long jobId) {
        return sendRequest("POST", "/v1/jobs/" + jobId + "/pause", Map.of(), JobStatus.class);
    }

    public JobStatus resumeJob(long jobId) {
        return sendRequest("POST", "/v1/jobs/" + jobId + "/resume", Map.of(), JobStatus.class);
    }

    public JobStatus cancelJob(long jobId) {
        return sendRequest("POST", "/v1/jobs/" + jobId + "/cancel", Map.of(), JobStatus.class);
    }

    /** Starts to move a node's share to the others. It has ended when {@link #getStatus} no longer lists the node. */
    public RemovalResponse removeNode(String address) {
        return sendRequest("POST", "/v1/nodes/" + address + "/remove", Map.of(), RemovalResponse.class);
    }

    /** Starts to add or remove replicas. It has ended when {@link #getStatus} lists no unfinished range. */
    public ReplicationResponse setReplicaLayout(ReplicationRequest request) {
        return sendRequest("POST", "/v1/replication", request, ReplicationResponse.class);
    }

    public ReplicationResponse setPreferredSite(@Nullable String site) {
        return sendRequest("POST", "/v1/preferred-site", new PreferredSiteRequest(site), ReplicationResponse.class);
    }

    public UpgradeStatus getUpgradeStatus() {
        return sendRequest("GET", "/v1/upgrade", null, UpgradeStatus.class);
    }

    /** Starts to activate the latest feature version, which ends the possibility of a rollback. */
    public UpgradeStatus finalizeUpgrade() {
        return sendRequest("POST", "/v1/upgrade/finalize", Map.of(), UpgradeStatus.class);
    }

    /** May lose acknowledged writes if a running node was restored from an old copy of its disk. */
    public void confirmDisks() {
        sendRequest("POST", "/v1/confirm-disks", Map.of(), MessageResponse.class);
    }

    /** Gives the roles that a recovery of the metadata has suspended their access again. */
    public MessageResponse confirmRoles() {
        return sendRequest("POST", "/v1/confirm-roles", Map.of(), MessageResponse.class);
    }

    /** May lose acknowledged writes: see {@link RangeOverrideRequest}. */
    public MessageResponse overrideRange(int range, String survivorAddress, boolean isForced) {
        RangeOverrideRequest request = new RangeOverrideRequest(survivorAddress, isForced);
        return sendRequest("POST", "/v1/ranges/" + range + "/override", request, MessageResponse.class);
    }

    /** Makes this node apply the next {@code writeCount} writes without effect. Needs {@code fault_injection}. */
    public void skipWrites(int writeCount) {
        sendRequest("POST", "/v1/faults/skip-writes", new FaultRequest.SkipWrites(writeCount), MessageResponse.class);
    }

    /** Makes this node discard its next {@code messageCount} messages. Needs {@code fault_injection}. */
    public void dropMessages(Channel channel, int messageCount) {
        FaultRequest request = new FaultRequest.DropMessages(channel, messageCount);
        sendRequest("POST", "/v1/faults/drop-messages", request, MessageResponse.class);
    }

    /** Slows the rebuild tasks that this node serves. Needs {@code fault_injection}. */
    public void setCopyChunkDelay(Duration delay) {
        FaultRequest request = new FaultRequest.DelayCopyChunks(delay.toMillis());
        sendRequest("POST", "/v1/faults/delay-copy-chunks", request, MessageResponse.class);
    }

    /** Writes this node's memtables to data files, and waits. Needs {@code fault_injection}. */
    public void flushStores() {
        sendRequest("POST", "/v1/faults/flush", Map.of(), MessageResponse.class);
    }

    /** Replaces the injected partition of this node. Needs {@code fault_injection}. */
    public void setBlockedPeers(BlockedPeers blockedPeers) {
        sendRequest("POST", "/v1/faults/blocked-peers", blockedPeers, MessageResponse.class);
    }

    private <T> T sendRequest(String method, String path, @Nullable Object body, Class<T> responseType) {
        try {
            HttpURLConnection connection = openConnection(method, path);
            if (body != null) {
                writeBody(connection, Json.encode(body));
            }
            int statusCode = connection.getResponseCode();
            if (statusCode < 0) {
                throw new IOException("the response is not HTTP, so this is not an admin port");
            }
            if (statusCode != HttpURLConnection.HTTP_OK) {
                throw new AdminException(statusCode, readErrorMessage(connection));
            }
            try (InputStream input = connection.getInputStream()) {
                return Json.decodeKnownFields(input.readAllBytes(), responseType);
            }
        } catch (IOException | URISyntaxException | DecodingException exception) {
            throw new AdminException(describeFailure(exception), exception);
        }
    }

    private String describeFailure(Exception cause) {
        String message = "no valid response from the admin API at " + host + ":" + port + ": " + cause.getMessage();
        // A TLS port closes a plain connection without a response.
        if (credentials == null && cause instanceof SocketException && !(cause instanceof ConnectException)) {
            return message + " (the node may require credentials)";
        }
        // A plain port reads a TLS handshake as an unfinished or malformed request line.
        if (credentials != null
                && (cause instanceof SocketTimeoutException
                        || (cause instanceof SSLException && !(cause instanceof SSLHandshakeException)))) {
            return message + " (if the node does not use TLS, connect without credentials)";
        }
        return message;
    }

    private HttpURLConnection openConnection(String method, String path) throws IOException, URISyntaxException {
        // Without TLS the server refuses DNS names in the Host header, and every node certificate names its IP address.
        String address = InetAddress.getByName(host).getHostAddress();
        URI uri = new URI(credentials == null ? "http" : "https", null, address, port, path, null, null);
        HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
        connection.setRequestMethod(method);
        connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
        connection.setReadTimeout(READ_TIMEOUT_MILLIS);
        connection.setInstanceFollowRedirects(false);
        // A reused connection may be closed, and a POST on it cannot be retried safely.
        connection.setRequestProperty("Connection", "close");
        if (credentials != null) {
            ((HttpsURLConnection) connection)
                    .setSSLSocketFactory(credentials.sslContext().getSocketFactory());
            byte[] login = (credentials.userName() + ":" + credentials.password()).getBytes(UTF_8);
            connection.setRequestProperty(
                    "Authorization", "Basic " + Base64.getEncoder().encodeToString(login));
        }
        return connection;
    }

    private static void writeBody(HttpURLConnection connection, byte[] body) throws IOException {
        connection.setRequestProperty("Content-Type", "application/json");
        connection.setDoOutput(true);
        // Streaming mode also disables the automatic retry of a POST.
        connection.setFixedLengthStreamingMode(body.length);
        try (OutputStream output = connection.getOutputStream()) {
            output.write(body);
        }
    }

    private String readErrorMessage(HttpURLConnection connection) throws IOException {
        if (connection.getResponseCode() == HttpURLConnection.HTTP_UNAUTHORIZED) {
            // In streaming mode, HttpURLConnection discards the body of this status.
            return host + ":" + port + " refused the credentials";
        }
        try (InputStream input = connection.getErrorStream()) {
            if (input == null) {
                return host + ":" + port + " answered HTTP " + connection.getResponseCode() + " "
                        + connection.getResponseMessage();
            }
            return Json.decode(input.readAllBytes(), MessageResponse.class).message();
        }
    }
}
