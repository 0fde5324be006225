package io.rangeview.admin.service;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import io.rangeview.query.log.AuditLog;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/**
 * Copies the TLS failures of one {@code HttpsServer} to the audit log. The JDK has no callback for them. It only writes
 * the exception, without the address, to its trace log, on the thread that has just configured the connection.
 */
final class HandshakeFailureLog extends Handler {
    private final Logger serverLogger = Logger.getLogger("com.sun.net.httpserver");
    private final AuditLog auditLog;

    @SuppressWarnings(
            "ThreadLocalUsage") // All servers in a JVM share serverLogger, and each reports only its own clients.
    private final ThreadLocal<String> clientAddress = new ThreadLocal<>();

    HandshakeFailureLog(AuditLog auditLog) {
        this.auditLog = auditLog;
    }

    /** Makes {@code server} use {@code sslContext}, and reports its failures until {@link #close}. */
    void configureServer(HttpsServer server, SSLContext sslContext) {
        serverLogger.setLevel(Level.FINER);
        serverLogger.addHandler(this);
        server.setHttpsConfigurator(new HttpsConfigurator(sslContext) {
            @Override
            public void configure(HttpsParameters parameters) {
                clientAddress.set(parameters.getClientAddress().getAddress().getHostAddress());
                super.configure(parameters);
            }
        });
    }

    @Override
    public void publish(LogRecord logRecord) {
        String address = clientAddress.get();
        if (address != null && logRecord.getThrown() instanceof SSLException failure) {
            auditLog.logFailedHandshake(address, failure);
        }
    }

    @Override
    public void flush() {}

    @Override
    public void close() {
        serverLogger.removeHandler(this);
    }
}
