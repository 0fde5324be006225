package io.rangeview.client.stream;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.auth.AuthenticationException;
import com.datastax.oss.driver.api.core.servererrors.QueryValidationException;
import java.security.cert.CertificateException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells an outage, which a consumer outwaits, from a refusal that only an operator can end. */
public final class ConnectionFailures {
    private ConnectionFailures() {}

    /** Returns whether a node has refused the login or the request, or has a certificate that is not trusted. */
    public static boolean isPermanent(@Nullable Throwable failure) {
        if (failure instanceof AllNodesFailedException) {
            return ((AllNodesFailedException) failure)
                    .getAllErrors().values().stream().flatMap(List::stream).anyMatch(ConnectionFailures::isPermanent);
        }
        return failure instanceof QueryValidationException
                || failure instanceof AuthenticationException
                || failure instanceof CertificateException
                || (failure != null && isPermanent(failure.getCause()));
    }
}
