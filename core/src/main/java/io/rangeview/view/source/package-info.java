/** The base replica's side of a feed: live frames, catch-up, rebuild tasks and proofs. */
@NullMarked
package io.rangeview.view.source;

import org.jspecify.annotations.NullMarked;
