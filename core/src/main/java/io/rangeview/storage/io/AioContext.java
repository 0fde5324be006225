package io.rangeview.storage.io;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.rangeview.runtime.OperatingSystem;
import io.rangeview.storage.ReadError;
import io.rangeview.storage.StorageException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * A context of Linux AIO, as in linux/aio_abi.h. A read is identified by its <em>slot</em>, a number below the context's capacity. One thread
 * uses it at a time. Tests override the methods to inject faults.
 */
class AioContext implements AutoCloseable {
    /** The C library has no functions for these system calls. */
    record CallNumbers(long setup, long destroy, long submit, long getEvents) {
        static CallNumbers forArchitecture(String architecture) {
            return switch (architecture) {
                case "amd64" -> new CallNumbers(206, 207, 209, 208);
                case "aarch64" -> new CallNumbers(0, 1, 2, 4);
                default -> throw new StorageException("the AIO calls of " + architecture + " are unknown");
            };
        }
    }

    // struct iocb, in little-endian order.
    private static final long IOCB_BYTES = 64;
    private static final long IOCB_DATA = 0;
    private static final long IOCB_OPCODE = 16;
    private static final long IOCB_DESCRIPTOR = 20;
    private static final long IOCB_BUFFER = 24;
    private static final long IOCB_LENGTH = 32;
    private static final long IOCB_OFFSET = 40;
    private static final short IOCB_CMD_PREAD = 0;

    // struct io_event.
    private static final long EVENT_BYTES = 32;
    private static final long EVENT_DATA = 0;
    private static final long EVENT_RESULT = 16;

    private static final MethodHandle SYSCALL = Libc.linkVariadicFunction(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            1);

    private final Arena arena = Arena.ofAuto();
    private final MemorySegment callState = arena.allocate(Libc.CALL_STATE);
    private final MemorySegment timeout = arena.allocate(JAVA_LONG, 2);
    private final CallNumbers numbers;
    private final int capacity;
    private final MemorySegment controlBlocks;
    private final MemorySegment submissions;
    private final MemorySegment events;
    private final long contextId;

    /** @throws StorageException outside Linux, under a seccomp filter without AIO, and beyond {@code fs.aio-max-nr} */
    AioContext(int capacity) {
        if (!OperatingSystem.isLinux()) {
            throw new StorageException("only Linux has AIO");
        }
        this.numbers = CallNumbers.forArchitecture(System.getProperty("os.arch"));
        this.capacity = capacity;
        this.controlBlocks = arena.allocate(capacity * IOCB_BYTES, Long.BYTES);
        this.submissions = arena.allocate(JAVA_LONG, capacity);
        this.events = arena.allocate(capacity * EVENT_BYTES, Long.BYTES);
        long result = call(numbers.setup(), capacity, submissions.address(), 0, 0, 0);
        if (result < 0) {
            throw new StorageException("io_setup failed: " + ReadError.describeErrno((int) -result));
        }
        this.contextId = submissions.get(JAVA_LONG, 0);
    }

    /** {@code output} must stay allocated until the read's event, or {@link #close}. */
    void prepareRead(int slot, int descriptor, long offset, MemorySegment output) {
        long start = slot * IOCB_BYTES;
        controlBlocks.set(JAVA_LONG, start + IOCB_DATA, slot);
        controlBlocks.set(JAVA_SHORT, start + IOCB_OPCODE, IOCB_CMD_PREAD);
        controlBlocks.set(JAVA_INT, start + IOCB_DESCRIPTOR, descriptor);
        controlBlocks.set(JAVA_LONG, start + IOCB_BUFFER, output.address());
        controlBlocks.set(JAVA_LONG, start + IOCB_LENGTH, output.byteSize());
        controlBlocks.set(JAVA_LONG, start + IOCB_OFFSET, offset);
    }

    /** Starts the prepared reads of the first {@code count} {@code slots}. Returns how many it has, or the negated errno of the first. */
    long submitReads(int[] slots, int count) {
        for (int index = 0; index < count; index++) {
            submissions.setAtIndex(JAVA_LONG, index, controlBlocks.address() + slots[index] * IOCB_BYTES);
        }
        return call(numbers.submit(), contextId, count, submissions.address(), 0, 0);
    }

    /** Waits for {@code minCount} events, but at most for {@code timeoutNanos}, which is below a second. Returns their number. */
    int receiveEvents(int minCount, long timeoutNanos) {
        timeout.setAtIndex(JAVA_LONG, 1, timeoutNanos);
        long result = call(numbers.getEvents(), contextId, minCount, capacity, events.address(), timeout.address());
        if (result < 0) {
            throw new StorageException("io_getevents failed: " + ReadError.describeErrno((int) -result));
        }
        return (int) result;
    }

    int getEventSlot(int eventIndex) {
        return (int) events.get(JAVA_LONG, eventIndex * EVENT_BYTES + EVENT_DATA);
    }

    /** Returns the number of bytes that were read, or a negated errno. */
    long getEventResult(int eventIndex) {
        return events.get(JAVA_LONG, eventIndex * EVENT_BYTES + EVENT_RESULT);
    }

    /** Waits for the reads that have started. */
    @Override
    public void close() {
        var _ = call(numbers.destroy(), contextId, 0, 0, 0, 0);
    }

    private long call(long number, long first, long second, long third, long fourth, long fifth) {
        return Libc.invokeChecked(
                callState, () -> (long) SYSCALL.invokeExact(callState, number, first, second, third, fourth, fifth));
    }
}
