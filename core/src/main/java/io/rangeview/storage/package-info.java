/** The ordered key-value store and the small durable files of a node. */
@NullMarked
package io.rangeview.storage;

import org.jspecify.annotations.NullMarked;
