/** A Kafka Connect source connector for change streams. See docs/changes.md. */
@NullMarked
package io.rangeview.kafka;

import org.jspecify.annotations.NullMarked;
