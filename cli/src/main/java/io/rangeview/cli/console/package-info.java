/** Terminal output that all commands share: tables, progress lines and failure messages. */
@NullMarked
package io.rangeview.cli.console;

import org.jspecify.annotations.NullMarked;
