package io.rangeview.cli.command;

import io.rangeview.admin.ClientCredentials;
import io.rangeview.cli.console.FailureMessages;
import io.rangeview.cli.console.InputText;
import io.rangeview.cli.local.LocalCluster;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.server.config.ConfigurationException;
import io.rangeview.server.directory.ClusterDirectory;
import io.rangeview.server.security.TrustedAuthorities;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** The options that log in to a cluster. No option takes a password, because {@code ps} shows options. */
public class LoginArguments {
    private static final String PASSWORD_VARIABLE = "RANGEVIEW_PASSWORD";

    @Spec(Spec.Target.MIXEE)
    CommandSpec specification;

    @Option(
            names = "--cluster-directory",
            scope = ScopeType.INHERIT,
            paramLabel = "DIR",
            defaultValue = "${env:RANGEVIEW_CLUSTER_DIRECTORY}",
            description = "Log in as admin: the directory that init wrote, or that of a local cluster"
                    + " (or RANGEVIEW_CLUSTER_DIRECTORY).")
    @Nullable
    Path clusterDirectory;

    @Option(
            names = "--username",
            scope = ScopeType.INHERIT,
            paramLabel = "NAME",
            defaultValue = "${env:RANGEVIEW_USERNAME}",
            description = "Log in as this role instead (or RANGEVIEW_USERNAME).")
    @Nullable
    String userName;

    @Option(
            names = "--password-file",
            scope = ScopeType.INHERIT,
            paramLabel = "FILE",
            description = "The role's password, on the first line (or the password itself in RANGEVIEW_PASSWORD).")
    @Nullable
    Path passwordFile;

    @Option(
            names = "--trusted-certificate",
            scope = ScopeType.INHERIT,
            paramLabel = "FILE",
            defaultValue = "${env:RANGEVIEW_TRUSTED_CERTIFICATE}",
            description = "The cluster's CA certificate, for --username (or RANGEVIEW_TRUSTED_CERTIFICATE).")
    @Nullable
    Path trustedCertificateFile;

    /** Returns null for a cluster that requires no credentials. */
    @Nullable
    public final ClientCredentials readCredentials() throws IOException {
        if (userName == null) {
            if (passwordFile != null || (trustedCertificateFile != null && clusterDirectory == null)) {
                throw createUsageError("--password-file and --trusted-certificate need --username");
            }
            return clusterDirectory == null ? null : readAdminCredentials(clusterDirectory);
        }
        if (trustedCertificateFile == null) {
            throw createUsageError("--username needs --trusted-certificate, because the password is sent over TLS");
        }
        String password = readPassword();
        return new ClientCredentials(
                TrustedAuthorities.readFile(trustedCertificateFile).createClientContext(), userName, password);
    }

    /** Returns a node of the local cluster that {@code --cluster-directory} names, a running one if possible. */
    final Optional<LocalNode> findLocalNode() throws IOException {
        if (clusterDirectory == null || !LocalCluster.containsCluster(clusterDirectory)) {
            return Optional.empty();
        }
        List<LocalNode> nodes = LocalCluster.openCluster(clusterDirectory).listNodes();
        for (LocalNode node : nodes) {
            if (node.findProcess().isPresent()) {
                return Optional.of(node);
            }
        }
        return Optional.of(nodes.getFirst());
    }

    private @Nullable ClientCredentials readAdminCredentials(Path directory) throws IOException {
        Optional<LocalNode> localNode = findLocalNode();
        if (localNode.isPresent()) {
            return localNode.get().readCredentials();
        }
        try {
            return new ClusterDirectory(directory).readClientCredentials();
        } catch (ConfigurationException failure) {
            throw new CommandException(
                    "--cluster-directory needs the directory that 'init' or 'cluster start' wrote: "
                            + FailureMessages.describeFailure(Objects.requireNonNullElse(failure.getCause(), failure)),
                    failure);
        }
    }

    final String readPassword() throws IOException {
        String password = passwordFile == null ? System.getenv(PASSWORD_VARIABLE) : readFirstLine(passwordFile);
        if (password == null || password.isEmpty()) {
            throw createUsageError("--username needs a password in --password-file or " + PASSWORD_VARIABLE);
        }
        return password;
    }

    private static String readFirstLine(Path file) throws IOException {
        try (BufferedReader reader = InputText.openReader(Files.newInputStream(file), StandardCharsets.UTF_8)) {
            String line = Objects.requireNonNullElse(reader.readLine(), "");
            if (InputText.hasInvalidBytes(line)) {
                throw new CommandException("the password file " + file + " is not valid UTF-8");
            }
            return line;
        }
    }

    final ParameterException createUsageError(String message) {
        return new ParameterException(specification.commandLine(), message);
    }
}
