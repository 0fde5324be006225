package io.rangeview.server;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import org.slf4j.LoggerFactory;

/**
 * Sends the log of a node process to standard error through a bounded queue, so that an event loop never waits for the
 * output. A full queue drops messages. It is configured in code, which starts faster than Logback's XML parser.
 */
final class NodeLogging {
    /** A message may quote a peer's certificate or a client's text, so its control characters are replaced. */
    private static final String PATTERN =
            "%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level [%thread] %logger{0}: %replace(%msg){'[\\p{Cc}\\p{Zl}\\p{Zp}]', ' '}%n";

    private static final int QUEUE_CAPACITY = 4096;

    private final LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();

    NodeLogging() {
        context.reset();
        PatternLayoutEncoder encoder = new PatternLayoutEncoder();
        encoder.setContext(context);
        encoder.setPattern(PATTERN);
        encoder.start();

        ConsoleAppender<ILoggingEvent> console = new ConsoleAppender<>();
        console.setContext(context);
        console.setTarget("System.err");
        console.setEncoder(encoder);
        console.start();

        AsyncAppender queue = new AsyncAppender();
        queue.setContext(context);
        queue.setQueueSize(QUEUE_CAPACITY);
        queue.setNeverBlock(true);
        // By default, a nearly full queue drops INFO messages, which include the audit log's changes.
        queue.setDiscardingThreshold(0);
        queue.addAppender(console);
        queue.start();

        Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
        root.setLevel(Level.WARN);
        root.addAppender(queue);
    }

    void setLevel(String level) {
        context.getLogger("io.rangeview").setLevel(Level.toLevel(level));
    }

    /** Writes the queued messages. */
    void flushAndStop() {
        context.stop();
    }
}
