/** The view replica's side of a feed: segments, subscriptions, clearing and storage. */
@NullMarked
package io.rangeview.view.subscriber;

import org.jspecify.annotations.NullMarked;
