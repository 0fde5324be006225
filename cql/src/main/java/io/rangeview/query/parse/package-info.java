/** Turns CQL text into syntax trees, and refuses the syntax of unsupported features by name. */
@NullMarked
package io.rangeview.query.parse;

import org.jspecify.annotations.NullMarked;
