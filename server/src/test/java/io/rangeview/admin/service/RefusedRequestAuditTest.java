package io.rangeview.admin.service;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.rangeview.query.log.AuditLog;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

final class RefusedRequestAuditTest {
    @Test
    void postFromAnotherSitesPageIsLogged() throws IOException {
        Logger logger = (Logger) LoggerFactory.getLogger(AuditLog.class);
        ListAppender<ILoggingEvent> appender = new ListAppender<>();
        appender.start();
        logger.setLevel(Level.INFO);
        logger.addAppender(appender);
        String request = String.join(
                "\r\n",
                "POST /v1/repair HTTP/1.1",
                "Host: localhost",
                "Origin: http://example.test",
                "Content-Type: application/json",
                "Content-Length: 0",
                "Connection: close",
                "\r\n");

        try (AdminServer server = new AdminServer(new InetSocketAddress("127.0.0.1", 0), new FakeNode(), null, false);
                Socket socket = new Socket("127.0.0.1", server.getAddress().getPort())) {
            socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
            assertThat(socket.getInputStream())
                    .asString(StandardCharsets.US_ASCII)
                    .startsWith("HTTP/1.1 403");
        } finally {
            logger.detachAppender(appender);
        }

        assertThat(appender.list)
                .map(ILoggingEvent::getFormattedMessage)
                .as("audit log")
                .anyMatch(message -> message.contains("POST /v1/repair"));
    }
}
