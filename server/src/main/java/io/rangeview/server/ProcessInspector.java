package io.rangeview.server;

import com.sun.management.OperatingSystemMXBean;
import io.rangeview.admin.service.ClusterHints;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.node.NodeStatus;
import io.rangeview.server.config.MemoryBudget;
import io.rangeview.server.security.NodeSecurity;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Describes the process for the node's status. */
final class ProcessInspector {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProcessInspector.class);

    private ProcessInspector() {}

    /** Also logs the hints that {@code status} will give about this process. */
    static NodeStatus.ProcessState describeProcess(
            MemoryBudget memory, @Nullable NodeSecurity security, FeatureVersions featureVersions) {
        // The JVM applies the limit of the cgroup to this value.
        long memoryLimitBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        NodeStatus.ProcessState process = new NodeStatus.ProcessState(
                BuildVersion.readVersion(),
                memory.getProcessBytes(),
                memoryLimitBytes,
                security == null ? 0 : security.certificateExpiry().toEpochMilli(),
                NodeStatus.DiskState.UNKNOWN,
                featureVersions.latest(),
                null,
                List.of());
        ClusterHints.listProcessHints(process, Instant.now()).forEach(hint -> LOGGER.warn("On this node, {}", hint));
        return process;
    }
}
