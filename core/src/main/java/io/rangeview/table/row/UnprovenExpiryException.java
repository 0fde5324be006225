package io.rangeview.table.row;

/** A read has met a row that an expiry changes after the time up to which its replica has every write. The value may have been renewed since. */
public final class UnprovenExpiryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final long expirySeconds;

    public UnprovenExpiryException(long expirySeconds) {
        super("no proof covers the expiry at " + expirySeconds, null, false, false);
        this.expirySeconds = expirySeconds;
    }

    public long getExpirySeconds() {
        return expirySeconds;
    }
}
