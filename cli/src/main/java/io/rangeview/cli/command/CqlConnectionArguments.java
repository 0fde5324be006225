package io.rangeview.cli.command;

import com.datastax.oss.driver.api.core.CqlSession;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The connection options of the commands that use only CQL, and so also work against Cassandra. */
public final class CqlConnectionArguments extends ConnectionArguments {
    public static final String NO_VERIFY_ADDRESS_DESCRIPTION =
            "Accept any certificate of the trusted authority, for a Cassandra whose certificates name no IP address.";

    @Option(
            names = "--no-tls",
            description = "Send the password of --username unencrypted, to a Cassandra cluster without TLS.")
    boolean isTlsDisabled;

    @Option(names = "--no-verify-address", description = NO_VERIFY_ADDRESS_DESCRIPTION)
    boolean isAddressUnverified;

    public CqlSession openCqlSession(Duration requestTimeout) throws IOException {
        return createSessionFactory(requestTimeout).openSession();
    }

    public CqlSessionFactory createSessionFactory(Duration requestTimeout) throws IOException {
        if (isTlsDisabled && (userName == null || trustedCertificateFile != null)) {
            throw createUsageError("--no-tls needs --username, and excludes --trusted-certificate");
        }
        if (!isTlsDisabled && userName != null && trustedCertificateFile == null) {
            throw createUsageError(
                    "--username needs --trusted-certificate, or --no-tls to send the password unencrypted");
        }
        return createSessionFactory(requestTimeout, isTlsDisabled, isAddressUnverified);
    }
}
