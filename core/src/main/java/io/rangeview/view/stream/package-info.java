/** The messages between a view replica and its sources. */
@NullMarked
package io.rangeview.view.stream;

import org.jspecify.annotations.NullMarked;
