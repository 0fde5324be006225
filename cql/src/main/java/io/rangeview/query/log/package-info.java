/**
 * The log lines about clients: who changed what, who was refused, and which requests were slow.
 *
 * <p>A failed internode handshake is logged once a minute for each peer, as
 * {@code Closed the internode connection with ADDRESS: TLS failed}.
 *
 * <p>In the audit log, changes are not throttled. The other events are, for each client address: after a burst of 20
 * lines, to one in 5 s, with {@code suppressed=N}. A client's text is quoted, escaped and cut at 2,000 characters, so
 * an event is always one line. The log is asynchronous: a crash, or 4,096 lines that wait for a blocked standard error,
 * can lose lines.
 */
@NullMarked
package io.rangeview.query.log;

import org.jspecify.annotations.NullMarked;
