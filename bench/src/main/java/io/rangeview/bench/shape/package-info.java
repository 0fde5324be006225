/** Short, checked measurements of schemas and traffic patterns other than {@code nilo}'s, against any CQL server. */
@NullMarked
package io.rangeview.bench.shape;

import org.jspecify.annotations.NullMarked;
