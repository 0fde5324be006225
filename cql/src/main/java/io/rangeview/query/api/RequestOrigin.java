package io.rangeview.query.api;

import io.rangeview.request.IssueTime;

/**
 * What a connection knows about the request that is being executed.
 *
 * @param requestHash a hash of the statements, the values and the timestamp if the driver resends requests, else 0
 */
public record RequestOrigin(IssueTime issueTime, long requestHash) {
    /** The origin of a request without a driver timestamp. */
    public static final RequestOrigin UNKNOWN = new RequestOrigin(IssueTime.UNKNOWN, 0);
}
