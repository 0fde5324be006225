/** The limits and budgets that share a node between requests and maintenance. */
@NullMarked
package io.rangeview.flow;

import org.jspecify.annotations.NullMarked;
