/** The cluster directory that init creates, and the data directory of a node. */
@NullMarked
package io.rangeview.server.directory;

import org.jspecify.annotations.NullMarked;
