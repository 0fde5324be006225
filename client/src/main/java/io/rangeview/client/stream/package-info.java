/** A consumer of the change stream of a table. See docs/changes.md. */
@NullMarked
package io.rangeview.client.stream;

import org.jspecify.annotations.NullMarked;
