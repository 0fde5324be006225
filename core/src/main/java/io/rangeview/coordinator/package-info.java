/** Routes requests to replicas, retries them and applies admission control. */
@NullMarked
package io.rangeview.coordinator;

import org.jspecify.annotations.NullMarked;
