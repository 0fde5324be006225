package io.rangeview.simulation.model;

import java.util.List;

/** A row of a {@link Ledger} table or view. A null value is {@link Ledger#NONE}. */
public record LedgerRow(int id, int owner, int head, List<Integer> entries, int extra) {}
