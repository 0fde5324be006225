package io.rangeview.server.directory;

import io.rangeview.codec.DecodingException;
import io.rangeview.runtime.ThreadPriority;
import io.rangeview.schema.RangeLayout;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.FileList;
import io.rangeview.storage.IncomingFiles;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.log.RaftLog;
import io.rangeview.storage.node.RocksStores;
import io.rangeview.storage.range.RangeDirectories;
import io.rangeview.storage.range.StoreName;
import io.rangeview.storage.space.DiskPriority;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.replica.RangeSalvage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces each quarantined range store with a copy of what is readable, and sets it aside. It runs on a thread of its own, while the node
 * serves its other ranges. A restart repeats the range that it interrupts.
 */
public final class RangeStoreSalvage implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RangeStoreSalvage.class);
    private static final long SPACE_POLL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Each write to the new store is a flush. */
    private static final long WRITE_BYTES = 16 << 20;

    private final StoreRecovery recovery;
    private final RangeLayout layout;
    private final RocksStores stores;
    private final RaftLog raftLog;
    private final DiskReservations disk;
    private final ReadErrorCheck readErrorCheck;
    private WriteSet batch = new WriteSet();
    private @Nullable Thread thread;
    private volatile boolean isClosed;

    public RangeStoreSalvage(
            StoreRecovery recovery,
            RangeLayout layout,
            RocksStores stores,
            RaftLog raftLog,
            DiskReservations disk,
            boolean hasOtherMember) {
        readErrorCheck = new ReadErrorCheck(recovery.dataDirectory(), () -> hasOtherMember, () -> isClosed);
        this.recovery = recovery;
        this.layout = layout;
        this.stores = stores;
        this.raftLog = raftLog;
        this.disk = disk;
    }

    public void startSalvage(Consumer<Throwable> failureHandler) {
        thread = Thread.ofPlatform().name("range-salvage").daemon().start(() -> {
            ThreadPriority.BACKGROUND.applyToCurrentThread();
            try {
                salvageStores();
            } catch (IOException | RuntimeException failure) {
                if (!isClosed) {
                    failureHandler.accept(failure);
                }
            }
        });
    }

    @Override
    public void close() {
        isClosed = true;
        try {
            if (thread != null) {
                thread.join();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void salvageStores() throws IOException {
        for (StoreName name : stores.getBaseRouter().listQuarantinedStores()) {
            var keyspace =
                    new RangeKeyspace(layout, layout.getRange(name.bounds().firstToken()));
            waitForSpace(keyspace, recovery.getRangeDirectory().resolve(name.toString()));
            salvageStore(name, keyspace);
            setReplacedStoresAside();
        }
        setReplacedStoresAside();
    }

    private void waitForSpace(RangeKeyspace keyspace, Path directory) {
        for (boolean isFirstCheck = true;
                Math.max(0, disk.getAvailableBytes(DiskPriority.BULK)) < StoreRecovery.measureCopyBytes(directory);
                isFirstCheck = false) {
            if (isFirstCheck) {
                LOGGER.warn(
                        "Range {}: its salvage waits for {} MiB of free space. Add space, or delete {} if the other replicas are intact",
                        keyspace.range(),
                        StoreRecovery.measureCopyBytes(directory) >> 20,
                        directory);
            }
            checkNotClosed();
            LockSupport.parkNanos(SPACE_POLL_NANOS);
        }
    }

    private void salvageStore(StoreName name, RangeKeyspace keyspace) {
        Path directory = recovery.getRangeDirectory().resolve(name.toString());
        if (!RangeDirectories.isMarkedAsDamaged(directory)) {
            StoreRecovery.markDamaged(directory, "files of the store are missing");
        }
        LOGGER.warn("Range {}: copying the readable content of its damaged store to a new one", keyspace.range());
        try {
            readErrorCheck.runSalvage(directory, skipsReadErrors -> {
                copyStore(name, keyspace, skipsReadErrors);
                return name;
            });
        } catch (CorruptionException | DecodingException failure) {
            if (failure instanceof CorruptionException damage
                    && damage.getStoreDirectory() != null
                    && !directory.equals(damage.getStoreDirectory())) {
                throw failure;
            }
            LOGGER.error(
                    "Range {}: this replica is lost, and waits for a copy from another: {}",
                    keyspace.range(),
                    failure.getMessage());
            int epoch = raftLog.getGroup(keyspace.range()).hardState().epoch();
            replaceStore(keyspace, target -> target.accept(RangeSalvage.planLostState(keyspace, epoch)));
        }
    }

    private void copyStore(StoreName name, RangeKeyspace keyspace, boolean skipsReadErrors) {
        replaceStore(
                keyspace,
                target -> stores.getBaseRouter().readQuarantinedStore(name, source -> {
                    if (!new RangeSalvage(source, target, keyspace)
                            .setSkipsReadErrors(skipsReadErrors)
                            .copyRange()) {
                        LOGGER.warn(
                                "Range {}: a part of this replica is unreadable, so it will be replaced",
                                keyspace.range());
                    }
                }));
    }

    /** Installs a new store with the writes that {@code recordSource} passes to its argument. */
    private void replaceStore(RangeKeyspace keyspace, Consumer<Consumer<WriteSet>> recordSource) {
        try (IncomingFiles files =
                stores.getBaseStore().forRange(keyspace.getBounds()).openIncomingFiles()) {
            files.startCopy(FileList.EMPTY);
            files.openStore().close();
            batch = new WriteSet();
            recordSource.accept(writes -> {
                checkNotClosed();
                batch.addAll(writes);
                if (batch.getByteCount() >= WRITE_BYTES) {
                    writeBatch(files);
                }
            });
            writeBatch(files);
            files.installStore();
        }
    }

    private void writeBatch(IncomingFiles files) {
        files.writeRecords(batch);
        batch = new WriteSet();
    }

    private void setReplacedStoresAside() throws IOException {
        for (Path directory : RangeDirectories.listEntries(recovery.getRangeDirectory())) {
            StoreName name = StoreName.parseName(directory.getFileName().toString());
            if (name != null
                    && RangeDirectories.isMarkedAsDamaged(directory)
                    && !stores.getBaseRouter().readCatalog().contains(name)) {
                recovery.setStoreAside(directory, "base");
            }
        }
    }

    private void checkNotClosed() {
        if (isClosed) {
            throw new CancellationException("the node is stopping");
        }
    }
}
