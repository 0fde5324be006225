package io.rangeview.cli.command;

import com.datastax.oss.driver.api.core.CqlSession;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The connection options of the commands that use only CQL, and so also work against Cassandra. */
public final class CqlConnectionArguments extends ConnectionArguments {
    @Option(
            names = "--no-tls",
            description = "Send the password of --username unencrypted, to a Cassandra cluster without TLS.")
    boolean isTlsDisabled;

    @Option(
            names = "--verify-address",
            description = "With --username, require that each node's certificate names its IP address.")
    boolean isAddressVerificationRequested;

    @Override
    boolean shouldVerifyAddress() {
        return isAddressVerificationRequested || super.shouldVerifyAddress();
    }

    public CqlSession openCqlSession(Duration requestTimeout) throws IOException {
        if (isTlsDisabled && (userName == null || trustedCertificateFile != null)) {
            throw createUsageError("--no-tls needs --username, and excludes --trusted-certificate");
        }
        if (!isTlsDisabled && userName != null && trustedCertificateFile == null) {
            throw createUsageError(
                    "--username needs --trusted-certificate, or --no-tls to send the password unencrypted");
        }
        return openCqlSession(requestTimeout, isTlsDisabled);
    }
}
