/** The backup and restore jobs. The metadata leader drives them, and gives each range's task to a node. */
@NullMarked
package io.rangeview.backup;

import org.jspecify.annotations.NullMarked;
