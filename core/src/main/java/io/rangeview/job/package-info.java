/** Runs a node's part of each job. */
@NullMarked
package io.rangeview.job;

import org.jspecify.annotations.NullMarked;
