/** CQL types, table definitions, tokens and the encoding of row keys. */
@NullMarked
package io.rangeview.schema;

import org.jspecify.annotations.NullMarked;
