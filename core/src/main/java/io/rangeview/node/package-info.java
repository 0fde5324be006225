/** Assembles one node from its environment. */
@NullMarked
package io.rangeview.node;

import org.jspecify.annotations.NullMarked;
