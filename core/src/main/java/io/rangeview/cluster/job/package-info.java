/** The jobs that the metadata holds: their specification, state and progress. */
@NullMarked
package io.rangeview.cluster.job;

import org.jspecify.annotations.NullMarked;
