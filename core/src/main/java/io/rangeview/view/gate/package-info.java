/** The freshness gate, and view reads through it. */
@NullMarked
package io.rangeview.view.gate;

import org.jspecify.annotations.NullMarked;
