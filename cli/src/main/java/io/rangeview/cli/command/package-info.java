/** The base class, arguments and errors that the commands share. */
@NullMarked
package io.rangeview.cli.command;

import org.jspecify.annotations.NullMarked;
