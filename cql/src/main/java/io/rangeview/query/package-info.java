/** The entry point of the query layer, and its statement caches. */
@NullMarked
package io.rangeview.query;

import org.jspecify.annotations.NullMarked;
