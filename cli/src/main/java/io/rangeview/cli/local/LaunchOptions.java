package io.rangeview.cli.local;

import java.util.List;
import java.util.Map;

/**
 * How a local cluster's nodes are started. Unlike the cluster's identity, these may change between starts.
 *
 * @param nodeSettings keys and values for each node's configuration file
 * @param jvmOptions added to each node's {@code java} command
 */
public record LaunchOptions(Map<String, String> nodeSettings, List<String> jvmOptions, CpuList cpus) {
    public static final LaunchOptions DEFAULT = new LaunchOptions(Map.of(), List.of(), CpuList.UNPINNED);
}
