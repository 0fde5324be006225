/** The reads of a change stream. */
@NullMarked
package io.rangeview.request.stream;

import org.jspecify.annotations.NullMarked;
