package io.rangeview.protocol;

import io.netty.handler.ssl.NotSslRecordException;
import javax.net.ssl.SSLException;

/** Prepares TLS failures for the log. */
public final class TlsFailures {
    private TlsFailures() {}

    /** The message of a {@link NotSslRecordException} may hold the received bytes, which can include a password. */
    public static SSLException removeClientBytes(SSLException failure) {
        return failure instanceof NotSslRecordException ? new SSLException("the client does not use TLS") : failure;
    }
}
