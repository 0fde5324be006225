/** The native protocol's frames and result metadata. */
@NullMarked
package io.rangeview.protocol.codec;

import org.jspecify.annotations.NullMarked;
