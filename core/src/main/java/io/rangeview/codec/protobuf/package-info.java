/** Maps records to the Protocol Buffers wire format. */
@NullMarked
package io.rangeview.codec.protobuf;

import org.jspecify.annotations.NullMarked;
