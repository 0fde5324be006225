/** The configuration file of a node and the division of its memory. */
@NullMarked
package io.rangeview.server.config;

import org.jspecify.annotations.NullMarked;
