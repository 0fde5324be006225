/** The statistics of a run, and their report. */
@NullMarked
package io.rangeview.bench.report;

import org.jspecify.annotations.NullMarked;
