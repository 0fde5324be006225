package io.rangeview.protocol;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the password checks of one port, which are slow by design, on threads of their own. A login waits behind those whose
 * client address and role name occur less often in the queue, so clients that repeat a wrong password delay only each other.
 * Thread-safe.
 */
public final class LoginQueue implements AutoCloseable {
    static final int MAX_QUEUED_LOGINS = 64;
    public static final String OVERFLOW_CAUSE = describeOverflow(MAX_QUEUED_LOGINS);
    private static final int THREAD_IDLE_SECONDS = 30;

    private record Login(String roleName, String clientAddress, Runnable check, CompletableFuture<?> result) {}

    private final List<Login> logins = new ArrayList<>();
    private final ThreadPoolExecutor executor;
    private final int capacity;

    public LoginQueue(String threadName, int threadCount) {
        this(threadName, threadCount, Integer.MAX_VALUE);
    }

    /** Queued logins hold at most half of the port's {@code maxConnections}. */
    public LoginQueue(String threadName, int threadCount, int maxConnections) {
        capacity = Math.min(MAX_QUEUED_LOGINS, maxConnections / 2);
        executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                THREAD_IDLE_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory(threadName, true),
                new ThreadPoolExecutor.DiscardPolicy());
        executor.allowCoreThreadTimeOut(true);
    }

    /** Fails with {@link RejectedExecutionException} if the login is the last in order when the queue overflows. */
    public <T> CompletableFuture<T> submitCheck(String roleName, String clientAddress, Supplier<T> check) {
        CompletableFuture<T> result = new CompletableFuture<>();
        return result.completeAsync(check, task -> {
            Login evictedLogin = addLogin(new Login(roleName, clientAddress, task, result));
            if (evictedLogin == null) {
                executor.execute(() -> removeFirstLogin().check().run());
            } else {
                evictedLogin.result().completeExceptionally(new RejectedExecutionException(describeOverflow(capacity)));
            }
        });
    }

    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
    }

    /** Returns the login that has left the queue to make room, if any. */
    private synchronized @Nullable Login addLogin(Login login) {
        logins.add(login);
        if (logins.size() <= capacity) {
            return null;
        }
        Login lastLogin = Collections.max(logins.reversed(), Comparator.comparingInt(this::countSimilarLogins));
        logins.remove(lastLogin);
        return lastLogin;
    }

    private synchronized Login removeFirstLogin() {
        Login firstLogin = Collections.min(logins, Comparator.comparingInt(this::countSimilarLogins));
        logins.remove(firstLogin);
        return firstLogin;
    }

    private static String describeOverflow(int capacity) {
        return "the node has reached its limit of " + capacity + " queued logins";
    }

    private int countSimilarLogins(Login login) {
        int count = 0;
        for (Login other : logins) {
            count += other.roleName().equals(login.roleName()) ? 1 : 0;
            count += other.clientAddress().equals(login.clientAddress()) ? 1 : 0;
        }
        return count;
    }
}
