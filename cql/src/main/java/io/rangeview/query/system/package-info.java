/** The read-only tables through which drivers discover nodes, tokens and the schema. */
@NullMarked
package io.rangeview.query.system;

import org.jspecify.annotations.NullMarked;
