package io.rangeview.cli.console;

import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Reduces an exception to one line that names the cause. */
public final class FailureMessages {
    public static final String OUTPUT_FAILURE =
            "cannot write to standard output; its disk may be full, or its pipe closed";

    private FailureMessages() {}

    public static String describeFailure(Throwable failure) {
        Throwable cause = failure.getCause();
        if (cause != null && isWrapper(failure)) {
            return describeFailure(cause);
        }
        String message = failure.getMessage();
        if (message == null || message.isBlank()) {
            return cause == null ? failure.getClass().getName() : describeFailure(cause);
        }
        String line = message.strip().replaceAll("\\s*\\R\\s*", " ");
        if (failure instanceof NoSuchFileException) {
            return "no such file or directory: " + line;
        }
        if (failure instanceof AccessDeniedException) {
            return "permission denied: " + line;
        }
        if (failure instanceof FileAlreadyExistsException) {
            return "file already exists: " + line;
        }
        return line;
    }

    private static boolean isWrapper(Throwable failure) {
        return failure instanceof CompletionException
                || failure instanceof ExecutionException
                || failure instanceof UncheckedIOException;
    }
}
