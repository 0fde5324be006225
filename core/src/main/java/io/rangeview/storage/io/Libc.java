package io.rangeview.storage.io;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Calls of the C library that report their errors in errno. */
public final class Libc {
    private static final int EINTR = 4;

    /** The first argument of each linked function. One thread uses it at a time. */
    public static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();

    private static final long ERRNO_OFFSET = CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));

    /** An invocation of a linked function. */
    public interface NativeCall {
        long call() throws Throwable;
    }

    private Libc() {}

    public static MethodHandle linkFunction(String name, FunctionDescriptor signature) {
        return link(name, signature, Linker.Option.captureCallState("errno"));
    }

    /** As {@link #linkFunction}, for one whose parameters after the first {@code fixedCount} are variadic. */
    static MethodHandle linkVariadicFunction(String name, FunctionDescriptor signature, int fixedCount) {
        return link(
                name, signature, Linker.Option.captureCallState("errno"), Linker.Option.firstVariadicArg(fixedCount));
    }

    /** Links a function that takes no {@link #CALL_STATE}, unless {@code options} ask for it. */
    @SuppressWarnings("restricted")
    public static MethodHandle link(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }

    /** Returns the result of {@code call}, or its negated errno. It repeats a call that a signal has interrupted. */
    public static long invokeChecked(MemorySegment callState, NativeCall call) {
        while (true) {
            long result = invoke(call);
            int errno = result < 0 ? callState.get(JAVA_INT, ERRNO_OFFSET) : 0;
            if (errno != EINTR) {
                return result < 0 ? -errno : result;
            }
        }
    }

    public static long invoke(NativeCall call) {
        try {
            return call.call();
        } catch (RuntimeException | Error failure) {
            throw failure;
        } catch (Throwable failure) {
            throw new IllegalStateException("a native call threw a checked exception", failure);
        }
    }
}
