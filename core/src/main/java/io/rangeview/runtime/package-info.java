/** The clock, event loop and worker interfaces that protocol logic runs on. */
@NullMarked
package io.rangeview.runtime;

import org.jspecify.annotations.NullMarked;
