package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.request.Prepare;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether the driver of one connection can lose or reorder the writes that it sends. That only gives {@code status} a hint, and decides
 * no request. Confined to the connection's event loop, except for {@link #getHint}.
 */
final class ClientAdvisor {
    private final DriverRelease release;
    private final String address;
    private final boolean isDriverKnown;
    private final boolean losesWrites;
    private @Nullable Message unansweredWrite;
    private volatile @Nullable String hint;

    ClientAdvisor(DriverRelease release, String address) {
        this.release = release;
        this.address = address;
        this.isDriverKnown = release.getDriver().isSupported();
        this.losesWrites = release.reusesUnansweredStreamIds();
    }

    void recordWrite(Message request) {
        if (hint != null || !isDriverKnown || request instanceof Prepare) {
            return;
        }
        if (losesWrites) {
            hint = "the Python driver on " + address + " can lose acknowledged writes; upgrade it to 3.26 or later";
        } else if (!(request instanceof OrderPayload.Carrier carrier) || carrier.getOrderPayload() == null) {
            hint = unansweredWrite == null ? null : describePipelining();
            unansweredWrite = request;
        }
    }

    @SuppressWarnings("ReferenceEquality") // Equal requests are different writes.
    void recordAnswer(Message request) {
        if (unansweredWrite == request) {
            unansweredWrite = null;
        }
    }

    /** Thread-safe. */
    @Nullable
    String getHint() {
        return hint;
    }

    private @Nullable String describePipelining() {
        String text =
                "the %s driver on %s sends concurrent writes, which can take effect out of order; if they can share a row, use %s";
        return switch (release.getDriver()) {
            case JAVA -> text.formatted("Java", address, "the client jar");
            case NODE -> text.formatted("Node", address, "client/node/rangeview.js");
            case PYTHON -> text.formatted("Python", address, "client/python/rangeview.py");
            case GOCQL, OTHER -> null;
        };
    }
}
