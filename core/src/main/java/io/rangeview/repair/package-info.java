/** Finds and fixes drift, and runs this node's part of jobs. */
@NullMarked
package io.rangeview.repair;

import org.jspecify.annotations.NullMarked;
