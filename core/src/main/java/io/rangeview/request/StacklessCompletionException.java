package io.rangeview.request;

import java.util.concurrent.CompletionException;

/** The wrapper that a dependent future would give a failure, without the stack trace. An overloaded node would spend more on that than on the refusal. */
public final class StacklessCompletionException extends CompletionException {
    private static final long serialVersionUID = 1;

    private StacklessCompletionException(Throwable cause) {
        super(cause);
    }

    /** Returns {@code failure} if it is wrapped already. */
    public static CompletionException wrapFailure(Throwable failure) {
        return failure instanceof CompletionException wrapped ? wrapped : new StacklessCompletionException(failure);
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }
}
