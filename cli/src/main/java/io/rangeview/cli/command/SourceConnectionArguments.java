package io.rangeview.cli.command;

import com.datastax.oss.driver.api.core.CqlSession;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that locate a second cluster and log in to it. No environment variable applies to it. */
public final class SourceConnectionArguments {
    @Spec(Spec.Target.MIXEE)
    CommandSpec specification;

    @Option(
            names = "--source-host",
            required = true,
            paramLabel = "ADDRESS",
            description = "Any node of the source cluster.")
    String host;

    @Option(names = "--source-port", paramLabel = "PORT", description = "Its CQL port (default: 9042).")
    @Nullable
    Integer port;

    @Option(names = "--source-username", paramLabel = "NAME", description = "The role in the source cluster.")
    @Nullable
    String userName;

    @Option(names = "--source-password-file", paramLabel = "FILE", description = "Its password, on the first line.")
    @Nullable
    Path passwordFile;

    @Option(
            names = "--source-trusted-certificate",
            paramLabel = "FILE",
            description = "The source cluster's CA certificate.")
    @Nullable
    Path trustedCertificateFile;

    @Option(names = "--source-no-tls", description = "Send the password to the source cluster unencrypted.")
    boolean isTlsDisabled;

    @Option(names = "--source-no-verify-address", description = CqlConnectionArguments.NO_VERIFY_ADDRESS_DESCRIPTION)
    boolean isAddressUnverified;

    public CqlSession openCqlSession(Duration requestTimeout) throws IOException {
        boolean hasCertificate = trustedCertificateFile != null;
        boolean hasLoginOption = userName != null || passwordFile != null || hasCertificate || isTlsDisabled;
        if (hasLoginOption && (userName == null || passwordFile == null || hasCertificate == isTlsDisabled)) {
            throw new ParameterException(
                    specification.commandLine(),
                    "a login to the source needs --source-username, --source-password-file, and either"
                            + " --source-trusted-certificate or --source-no-tls");
        }
        var connection = new ConnectionArguments();
        connection.specification = specification;
        connection.host = host;
        connection.port = port;
        connection.userName = userName;
        connection.passwordFile = passwordFile;
        connection.trustedCertificateFile = trustedCertificateFile;
        return connection.openCqlSession(requestTimeout, isTlsDisabled, isAddressUnverified);
    }
}
