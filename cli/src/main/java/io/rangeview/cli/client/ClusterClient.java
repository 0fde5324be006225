package io.rangeview.cli.client;

import io.rangeview.admin.AdminClient;
import io.rangeview.admin.AdminException;
import io.rangeview.admin.ClientCredentials;
import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.JobStatus;
import io.rangeview.admin.UpgradeStatus;
import io.rangeview.cli.console.Poller;
import java.io.PrintWriter;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Calls the admin API, and waits for what a call started. Reads go to one node, and fail over to the members that the
 * latest status listed, so a wait outlasts that node. Not thread-safe.
 */
public final class ClusterClient {
    /** How long a wait without a timeout of its own tolerates that no node answers. */
    private static final Duration UNREACHABLE_TIMEOUT = Duration.ofMinutes(2);

    private record AdminEndpoint(String host, int port) {}

    private final @Nullable ClientCredentials credentials;
    private final Poller poller;
    private AdminEndpoint currentEndpoint;
    private List<AdminEndpoint> memberEndpoints = List.of();
    private boolean isClusterIdCheckDue;
    private @Nullable String clusterId;
    private long lastResponseNanos = System.nanoTime();

    public ClusterClient(
            String address, int adminPort, @Nullable ClientCredentials credentials, PrintWriter progressOutput) {
        this.currentEndpoint = new AdminEndpoint(address, adminPort);
        this.credentials = credentials;
        this.poller = new Poller(progressOutput);
    }

    /** Returns the client of a node that has just answered. Use it for requests that must not be repeated. */
    public AdminClient connectToLiveNode() {
        getStatus();
        return createAdminClient();
    }

    public ClusterStatus getStatus() {
        ClusterStatus status = readWithFailover(AdminClient::getStatus);
        checkClusterId(status);
        if (!status.nodes().isEmpty()) {
            memberEndpoints = status.nodes().stream()
                    .sorted(Comparator.comparing(node -> !node.live()))
                    .map(node -> new AdminEndpoint(node.getIpAddress(), node.adminPort()))
                    .toList();
        }
        return status;
    }

    public JobStatus getJob(long jobId) {
        return readWithFailover(client -> client.getJob(jobId));
    }

    public List<JobStatus> listJobs() {
        return readWithFailover(AdminClient::listJobs);
    }

    /** Returns the first status for which {@code findPendingReason} is empty. */
    public ClusterStatus waitForStatus(
            String condition, Duration timeout, Function<ClusterStatus, Optional<String>> findPendingReason)
            throws InterruptedException {
        return waitForValue(condition, timeout, ClusterClient::getStatus, findPendingReason);
    }

    public ClusterStatus waitUntilHealthy(Duration timeout) throws InterruptedException {
        return waitForStatus("the cluster is healthy", timeout, ClusterClient::findHealthProblem);
    }

    /** Returns the first status that lists members, but not the one with {@code nodeId}. */
    public ClusterStatus waitUntilRemoved(long nodeId, Duration timeout) throws InterruptedException {
        return waitForStatus(
                "the node is removed",
                timeout,
                status -> status.nodes().isEmpty()
                        ? findHealthProblem(status)
                        : status.nodes().stream()
                                .filter(node -> node.id() == nodeId)
                                .findFirst()
                                .map(node -> node.replicaCount() == 0
                                        ? node.address() + " holds no replica; waiting for the views of its successors"
                                        : node.address() + " still holds " + node.replicaCount() + " replicas"
                                                + status.problems().stream()
                                                        .map(problem -> "; " + problem)
                                                        .collect(Collectors.joining())));
    }

    public UpgradeStatus getUpgradeStatus() {
        return readWithFailover(AdminClient::getUpgradeStatus);
    }

    /** Waits without a timeout. */
    public UpgradeStatus waitUntilFeatureVersionIsActive(int version) throws InterruptedException {
        return waitForValue(
                "feature version " + version + " is active",
                Poller.NO_TIMEOUT,
                ClusterClient::getUpgradeStatus,
                status -> status.activeFeatureVersion() >= version
                        ? Optional.empty()
                        : Optional.of(status.describeState()));
    }

    /** Returns the job when it is done, failed or cancelled. */
    public JobStatus waitUntilJobEnds(long jobId, Duration timeout) throws InterruptedException {
        return waitForJob(jobId, timeout, client -> client.getJob(jobId));
    }

    private JobStatus waitForJob(long jobId, Duration timeout, Function<ClusterClient, JobStatus> readJob)
            throws InterruptedException {
        return waitForValue(
                "job " + jobId + " ends",
                timeout,
                readJob,
                job -> job.hasEnded() ? Optional.empty() : Optional.of(JobReports.describeProgress(job)));
    }

    /** Waits without a timeout. It throws if the id of {@code startedJob} comes to name another job. */
    public JobStatus waitUntilJobEnds(JobStatus startedJob) throws InterruptedException {
        return waitForJob(startedJob.id(), Poller.NO_TIMEOUT, client -> {
            JobStatus job = client.getJob(startedJob.id());
            if (job.startTimeMillis() != startedJob.startTimeMillis()
                    || !job.kind().equals(startedJob.kind())) {
                throw new AdminException(
                        HttpURLConnection.HTTP_GONE,
                        "job " + job.id() + " (" + startedJob.kind()
                                + ") was lost in a rollback or recovery of the metadata, and another job has its id; start it again");
            }
            return job;
        });
    }

    public static Optional<String> findHealthProblem(ClusterStatus status) {
        if (status.healthy()) {
            return Optional.empty();
        }
        List<String> problems = status.problems();
        String remainder = problems.size() > 1 ? " (and " + (problems.size() - 1) + " more)" : "";
        return Optional.of(problems.isEmpty() ? "not healthy" : problems.getFirst() + remainder);
    }

    public <T> T waitForValue(
            String condition,
            Duration timeout,
            Function<ClusterClient, T> readValue,
            Function<T, Optional<String>> findPendingReason)
            throws InterruptedException {
        var latestValue = new AtomicReference<T>();
        lastResponseNanos = System.nanoTime();
        poller.waitUntil(condition, timeout, () -> {
            try {
                T value = readValue.apply(this);
                latestValue.set(value);
                return findPendingReason.apply(value);
            } catch (AdminException failure) {
                boolean isUnreachable = System.nanoTime() - lastResponseNanos > UNREACHABLE_TIMEOUT.toNanos();
                if (!failure.isTransient() || (isUnreachable && timeout.equals(Poller.NO_TIMEOUT))) {
                    throw failure;
                }
                return Optional.of(String.valueOf(failure.getMessage()));
            }
        });
        return Objects.requireNonNull(latestValue.get());
    }

    private <T> T readWithFailover(Function<AdminClient, T> request) {
        List<AdminEndpoint> fallbackEndpoints = new ArrayList<>(memberEndpoints);
        fallbackEndpoints.remove(currentEndpoint);
        while (true) {
            try {
                AdminClient client = createAdminClient();
                if (isClusterIdCheckDue) {
                    checkClusterId(client.getStatus());
                    isClusterIdCheckDue = false;
                }
                T response = request.apply(client);
                lastResponseNanos = System.nanoTime();
                return response;
            } catch (AdminException failure) {
                if (!failure.isTransient() || fallbackEndpoints.isEmpty()) {
                    throw failure;
                }
                currentEndpoint = fallbackEndpoints.removeFirst();
                isClusterIdCheckDue = true;
            }
        }
    }

    private void checkClusterId(ClusterStatus status) {
        // A clone lists its original's addresses until all its nodes have started, so a failover can reach the
        // original.
        if (clusterId != null && !clusterId.equals(status.clusterId())) {
            throw new AdminException(
                    HttpURLConnection.HTTP_CONFLICT,
                    "node " + currentEndpoint.host() + " belongs to cluster " + status.clusterId() + ", expected "
                            + clusterId);
        }
        clusterId = status.clusterId();
    }

    private AdminClient createAdminClient() {
        return new AdminClient(currentEndpoint.host(), currentEndpoint.port(), credentials);
    }
}
