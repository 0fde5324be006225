package io.rangeview.cli.local;

import io.rangeview.server.config.NodeConfiguration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * This machine's part of a cluster of several machines. Its nodes share one address, and node i adds i - 1 to each
 * default port.
 *
 * @param seedHosts the machines through whose first nodes this one joins
 */
public record MachineLayout(HostList.Host host, List<String> seedHosts) {
    private static final int MAX_SEED_COUNT = 5;

    /**
     * Makes the optimizing compiler keep untaken branches and inline less. The first failover, restore or build otherwise makes
     * every JVM of a machine recompile its hot code at once, which saturates the machine. See journal/design/maintenance-bursts.md.
     */
    private static final List<String> SHARED_MACHINE_JVM_OPTIONS = Stream.concat(
                    Stream.of("-XX:PerMethodTrapLimit=0", "-XX:PerBytecodeTrapLimit=0"),
                    CompilerOptions.REDUCED_INLINING_OPTIONS.stream())
            .toList();

    public static MachineLayout of(HostList hostList, HostList.Host host) {
        return new MachineLayout(
                host,
                hostList.hosts().stream()
                        .limit(MAX_SEED_COUNT)
                        .map(HostList.Host::name)
                        .toList());
    }

    int getCqlPort(int nodeNumber) {
        return NodeConfiguration.DEFAULT_CQL_PORT + nodeNumber - 1;
    }

    /** Returns the options of a node's JVM, in which {@code userOptions} come last and so take precedence. */
    List<String> createJvmOptions(List<String> userOptions) {
        return host.nodeCount() == 1
                ? userOptions
                : Stream.concat(SHARED_MACHINE_JVM_OPTIONS.stream(), userOptions.stream())
                        .toList();
    }

    /** Returns the configuration keys that locate a node. The machine defaults to the address. */
    Map<String, Object> createSettings(int nodeNumber) {
        Map<String, Object> settings = new LinkedHashMap<>();
        if (host.site() != null) {
            settings.put("site", host.site());
        }
        settings.put("rack", host.rack());
        settings.put("internode_port", NodeConfiguration.DEFAULT_INTERNODE_PORT + nodeNumber - 1);
        settings.put("cql_port", getCqlPort(nodeNumber));
        settings.put("admin_port", NodeConfiguration.DEFAULT_ADMIN_PORT + nodeNumber - 1);
        settings.put(
                "seeds",
                seedHosts.stream()
                        .filter(name -> nodeNumber > 1 || !name.equals(host.name()))
                        .map(name -> name.contains(":") ? "[" + name + "]" : name)
                        .map(name -> name + ":" + NodeConfiguration.DEFAULT_INTERNODE_PORT)
                        .toList());
        return settings;
    }
}
