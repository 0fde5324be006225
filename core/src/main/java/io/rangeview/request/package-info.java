/** The reads and writes that a coordinator sends to a range, and their replies. */
@NullMarked
package io.rangeview.request;

import org.jspecify.annotations.NullMarked;
