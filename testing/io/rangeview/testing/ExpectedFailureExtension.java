package io.rangeview.testing;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;

/** Implements {@link ExpectedFailure}. It intercepts only the test method, so no lifecycle method's failure counts. */
final class ExpectedFailureExtension implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        requireFailure(
                invocation::proceed,
                method.getExecutable().getAnnotation(ExpectedFailure.class).message());
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(invocation, method, context);
    }

    /** Returns normally only if {@code test} throws a failure whose message contains {@code expectedMessage}. */
    static void requireFailure(Executable test, String expectedMessage) throws Throwable {
        if (expectedMessage.isBlank()) {
            throw new IllegalArgumentException("The message of @ExpectedFailure is blank, so it matches any failure");
        }
        try {
            test.execute();
        } catch (Throwable failure) {
            String message = failure.getMessage();
            if (message != null && message.contains(expectedMessage)) {
                return;
            }
            throw failure;
        }
        throw new AssertionError("The test passed. Remove its @ExpectedFailure, and its row in docs/known-issues.md");
    }
}
