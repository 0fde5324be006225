/** The CQL shell: statement splitting, execution through the Java driver and table output. */
@NullMarked
package io.rangeview.cli.shell;

import org.jspecify.annotations.NullMarked;
