package io.rangeview.cli;

import io.rangeview.admin.ClientCredentials;
import io.rangeview.cli.client.TrustedCertificates;
import io.rangeview.server.directory.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** The options that log in to a cluster. No option takes a password, because {@code ps} shows options. */
class LoginArguments {
    private static final String PASSWORD_VARIABLE = "RANGEVIEW_PASSWORD";

    @Spec(Spec.Target.MIXEE)
    CommandSpec specification;

    @Option(
            names = "--cluster-directory",
            scope = ScopeType.INHERIT,
            paramLabel = "DIR",
            defaultValue = "${env:RANGEVIEW_CLUSTER_DIRECTORY}",
            description = "Log in as admin with the credentials that init wrote (or RANGEVIEW_CLUSTER_DIRECTORY).")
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
    final ClientCredentials readCredentials() throws IOException {
        if (userName == null) {
            if (passwordFile != null || (trustedCertificateFile != null && clusterDirectory == null)) {
                throw createUsageError("--password-file and --trusted-certificate need --username");
            }
            return clusterDirectory == null ? null : new ClusterDirectory(clusterDirectory).readClientCredentials();
        }
        if (trustedCertificateFile == null) {
            throw createUsageError("--username needs --trusted-certificate, because a password is only sent over TLS");
        }
        String password = readPassword();
        return new ClientCredentials(TrustedCertificates.createContext(trustedCertificateFile), userName, password);
    }

    private String readPassword() throws IOException {
        String password = passwordFile == null
                ? System.getenv(PASSWORD_VARIABLE)
                : Files.readString(passwordFile).lines().findFirst().orElse("");
        if (password == null || password.isEmpty()) {
            throw createUsageError("--username needs a password in --password-file or " + PASSWORD_VARIABLE);
        }
        return password;
    }

    final ParameterException createUsageError(String message) {
        return new ParameterException(specification.commandLine(), message);
    }
}
