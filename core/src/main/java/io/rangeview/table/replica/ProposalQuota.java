package io.rangeview.table.replica;

import io.rangeview.memory.MemoryAccount;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.memory.MemoryUse;
import io.rangeview.runtime.ShardRuntime;

/** Bounds the size of the unanswered writes of all ranges that one shard leads. Only the shard's event loop calls it. */
public final class ProposalQuota {
    private final MemoryAccount memory;
    private final SchemaQuota schemaQuota;

    public ProposalQuota(MemoryAccounts accounts, ShardRuntime runtime) {
        int shardIndex = runtime.shardIndex();
        this.memory = accounts.getAccount(MemoryUse.WRITE_PROPOSALS, shardIndex);
        this.schemaQuota = new SchemaQuota(runtime, accounts.getAccount(MemoryUse.SCHEMA_PROPOSALS, shardIndex));
    }

    /** Returns the separate quota of schema entries, so that they and the writes do not starve each other. */
    SchemaQuota getSchemaQuota() {
        return schemaQuota;
    }

    boolean isExhausted() {
        return !memory.hasRoomFor(1);
    }

    /** A negative {@code byteCount} releases bytes. */
    void addBytes(long byteCount) {
        memory.addBytes(byteCount);
    }
}
