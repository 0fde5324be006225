/** Turns WHERE clauses into keys and key ranges. */
@NullMarked
package io.rangeview.query.restriction;

import org.jspecify.annotations.NullMarked;
