/** The server side of the CQL native protocol, version 4. */
@NullMarked
package io.rangeview.protocol;

import org.jspecify.annotations.NullMarked;
