package io.rangeview.cli.credentials;

import io.rangeview.cli.command.BaseCommand;
import io.rangeview.server.directory.ClusterDirectory;
import io.rangeview.server.security.NodeNames;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "issue",
        description = "Create one node's cluster directory, without the authority's key or the admin password.")
final class IssueCommand extends BaseCommand {
    @Option(
            names = "--cluster-directory",
            required = true,
            paramLabel = "DIR",
            description = "A cluster directory with ca.key and admin-password.")
    Path clusterDirectory;

    @Option(names = "--address", required = true, paramLabel = "ADDRESS", description = "The node's address setting.")
    InetAddress address;

    @Option(
            names = "--dns-name",
            paramLabel = "NAME",
            description = "A name of the node. Repeatable (default: the DNS name of the address).")
    List<String> dnsNames = new ArrayList<>();

    @Option(names = "--output-directory", required = true, paramLabel = "DIR", description = "The directory to create.")
    Path outputDirectory;

    @Override
    public Integer call() {
        List<String> names = dnsNames.isEmpty() ? NodeNames.findDefaultDnsNames(address) : dnsNames;
        new ClusterDirectory(clusterDirectory).issueNodeDirectory(address, names, outputDirectory);
        getOutput()
                .println("Wrote the cluster directory of node " + address.getHostAddress() + " to " + outputDirectory
                        + ".");
        return ExitCode.OK;
    }
}
