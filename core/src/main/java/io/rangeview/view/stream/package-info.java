/**
 * The wire protocol between a view replica, the subscriber, and its sources.
 *
 * <p>A <b>feed</b> carries the rows of one view from one base range, for a set of view ranges. All feeds between two shards
 * share one <b>stream</b>, which the subscriber opens. It sends {@link io.rangeview.view.stream.StreamRequest}s, and the source
 * answers with {@link io.rangeview.view.stream.StreamEvent}s. The messages of each direction and lane are numbered. Either side
 * ignores a duplicate, and resets the stream at a gap. So a stream delivers a prefix of what was sent, and nothing in it is
 * ever repeated: after a reset, the subscriber joins another stream at its current positions.
 *
 * <pre>
 * subscriber                        source
 *   Join, Credit, Probe(t)  -----&gt;
 *                           &lt;-----  Queued, Frame(COPY), Frame(CATCH_UP)    only for a feed that is behind
 *   Acknowledgement         -----&gt;
 *                           &lt;-----  Live, Frame(LIVE) ..., Proof(t), Frame(LIVE) ..., Cursors
 *   Credit, Probe(u)        -----&gt;
 * </pre>
 */
@NullMarked
package io.rangeview.view.stream;

import org.jspecify.annotations.NullMarked;
