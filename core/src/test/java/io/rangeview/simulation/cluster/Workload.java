package io.rangeview.simulation.cluster;

/** What the clients of a run send. */
enum Workload {
    /** Plain writes with timestamps, and reads; see {@link Clients}. */
    SHIPMENTS,
    /** The same, and the {@link LedgerClients}. */
    LEDGER,
    /** The same, and the {@link TransactionClients}. */
    TRANSACTIONS,
    /** The same, and the {@link CounterClients}. */
    COUNTERS,
    /** The same, and the {@link IndexClients}. */
    INDEXES,
    /** The same, and the {@link StreamClients}. */
    STREAM,
    /** As {@link #TRANSACTIONS}, with a continuous backup that is restored at random times. */
    ARCHIVE,
    /** As {@link #SHIPMENTS}, and the {@link PipelineClients}. */
    PIPELINES,
    /** As {@link #SHIPMENTS}, and the {@link ExpiryClients}. */
    EXPIRIES,
    /** As {@link #SHIPMENTS}, and the {@link CutClient}. */
    CUTS,
    /** As {@link #SHIPMENTS}, and the {@link TotalsClients}. */
    TOTALS,
    /** As {@link #TOTALS}, with subscribers to each kind of view. */
    SUBSCRIPTIONS
}
