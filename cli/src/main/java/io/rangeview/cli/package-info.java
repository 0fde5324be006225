/** The {@code rangeview} command line: one class per command. */
@NullMarked
package io.rangeview.cli;

import org.jspecify.annotations.NullMarked;
