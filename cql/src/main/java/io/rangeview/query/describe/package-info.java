/** {@code DESCRIBE}: the schema as the CQL statements that create it. */
@NullMarked
package io.rangeview.query.describe;

import org.jspecify.annotations.NullMarked;
