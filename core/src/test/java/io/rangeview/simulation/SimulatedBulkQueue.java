package io.rangeview.simulation;

import java.util.ArrayDeque;

/** Holds one connection's bulk messages for their transfer time, during which other messages overtake them. */
final class SimulatedBulkQueue {
    private static final long WRITABLE_BYTES = 2 << 20;
    private static final long NANOS_PER_BYTE = 2;
    private static final long MIN_DELAY_NANOS = 200_000;

    private record Message(int byteCount, Runnable send) {}

    private final SimulatedProcess process;
    private final ArrayDeque<Message> messages = new ArrayDeque<>();
    private final ArrayDeque<Runnable> waitingSenders = new ArrayDeque<>();
    private long queuedBytes;

    SimulatedBulkQueue(SimulatedProcess process) {
        this.process = process;
    }

    void addMessage(int byteCount, Runnable send) {
        messages.add(new Message(byteCount, send));
        queuedBytes += byteCount;
        if (messages.size() == 1) {
            scheduleFirstMessage();
        }
    }

    void runWhenWritable(Runnable sender) {
        if (waitingSenders.isEmpty() && queuedBytes < WRITABLE_BYTES) {
            sender.run();
        } else {
            waitingSenders.add(sender);
        }
    }

    private void scheduleFirstMessage() {
        process.schedule(MIN_DELAY_NANOS + messages.element().byteCount() * NANOS_PER_BYTE, this::sendFirstMessage);
    }

    private void sendFirstMessage() {
        Message message = messages.remove();
        queuedBytes -= message.byteCount();
        message.send().run();
        if (!messages.isEmpty()) {
            scheduleFirstMessage();
        }
        while (!waitingSenders.isEmpty() && queuedBytes < WRITABLE_BYTES) {
            waitingSenders.remove().run();
        }
    }
}
