/** The commands that create, start and stop nodes. */
@NullMarked
package io.rangeview.cli.cluster;

import org.jspecify.annotations.NullMarked;
