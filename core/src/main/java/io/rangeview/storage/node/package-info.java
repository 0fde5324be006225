/** Assembles a node's base store and view store from their memory layer and their tiers, and runs their threads. */
@NullMarked
package io.rangeview.storage.node;

import org.jspecify.annotations.NullMarked;
