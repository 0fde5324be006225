/** Recognizes late attempts in entries of format 4. Later formats challenge them instead. */
@NullMarked
package io.rangeview.table.migration.attempt;

import org.jspecify.annotations.NullMarked;
