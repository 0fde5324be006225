package io.rangeview.simulation.model;

import io.rangeview.schema.KeyRange;
import java.util.List;

/**
 * All pages of one read of a view. They may be from different snapshots, but must return each row that stays within {@code keys} once.
 *
 * @param isSerial whether the pages must see every write that was acknowledged before the first
 */
public record PagedRead(KeyRange keys, boolean isSerial, List<ModelRead> pages) {}
