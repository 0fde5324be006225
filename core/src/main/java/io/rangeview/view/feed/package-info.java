/** The messages between a view replica and its sources. */
@NullMarked
package io.rangeview.view.feed;

import org.jspecify.annotations.NullMarked;
