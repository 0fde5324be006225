/** The benchmark commands. */
@NullMarked
package io.rangeview.cli.benchmark;

import org.jspecify.annotations.NullMarked;
