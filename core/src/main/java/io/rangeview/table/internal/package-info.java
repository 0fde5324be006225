/** The records that a base range keeps for itself among its rows: the expiry index and the batch log. */
@NullMarked
package io.rangeview.table.internal;

import org.jspecify.annotations.NullMarked;
