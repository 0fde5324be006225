package io.rangeview.query.log;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** Collects the messages of {@link AuditLog} and {@link SlowRequestLog} until it is closed. */
public final class CapturedLog extends AppenderBase<ILoggingEvent> implements AutoCloseable {
    private final Logger logger = (Logger) LoggerFactory.getLogger(AuditLog.class.getPackageName());
    private final BlockingQueue<String> messages = new LinkedBlockingQueue<>();

    public CapturedLog() {
        start();
        logger.setLevel(Level.INFO);
        logger.setAdditive(false);
        logger.addAppender(this);
    }

    /** Returns the next message, or null if none is logged within 30 s. */
    public String takeMessage() throws InterruptedException {
        return messages.poll(30, TimeUnit.SECONDS);
    }

    public List<String> drainMessages() {
        List<String> drainedMessages = new ArrayList<>();
        messages.drainTo(drainedMessages);
        return drainedMessages;
    }

    @Override
    protected void append(ILoggingEvent event) {
        messages.add(event.getFormattedMessage());
    }

    @Override
    public void close() {
        logger.detachAppender(this);
        logger.setAdditive(true);
        logger.setLevel(null);
    }
}
