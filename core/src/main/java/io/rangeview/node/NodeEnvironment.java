package io.rangeview.node;

import io.rangeview.backup.format.BackupStorage;
import io.rangeview.cluster.metadata.MetadataOptions;
import io.rangeview.runtime.CpuMeter;
import io.rangeview.runtime.JitCompiler;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.Schema;
import io.rangeview.storage.DurableFile;
import io.rangeview.storage.Store;
import io.rangeview.storage.Stores;
import io.rangeview.storage.log.RaftLog;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.transport.Transport;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Everything that a {@link Node} takes from outside: real threads, sockets and disks, or simulated ones.
 *
 * @param transports one for each of {@code shards}
 * @param disk has both stores
 * @param scratchLocation a location of {@code backupStorage} on that disk, which is empty at the start
 * @param restoreLimitCheck takes the schemas before and after a restore, and throws if the second exceeds a limit
 */
public record NodeEnvironment(
        MetadataOptions metadataOptions,
        List<ShardRuntime> shards,
        List<Transport> transports,
        RaftLog raftLog,
        boolean isDiskNeverRestored,
        Stores baseStore,
        Store viewStore,
        DiskReservations disk,
        DurableFile metadataFile,
        BackupStorage backupStorage,
        String scratchLocation,
        BiConsumer<Schema, Schema> restoreLimitCheck,
        JitCompiler compiler,
        CpuMeter cpuMeter,
        NodeOptions options) {}
