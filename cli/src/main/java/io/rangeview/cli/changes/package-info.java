/** The command that prints a change stream. */
@NullMarked
package io.rangeview.cli.changes;

import org.jspecify.annotations.NullMarked;
