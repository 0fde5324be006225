/** Upgrades the tables and views of releases up to 0.2.0, once. */
@NullMarked
package io.rangeview.coordinator.migration;

import org.jspecify.annotations.NullMarked;
