package io.rangeview.cli.chaos;

/** What a round does to the cluster. {@code docs/cli.md} describes each. */
public enum Fault {
    KILL,
    PAUSE,
    ISOLATE,
    ONE_WAY_PARTITION,
    SPLIT,
    RACK,
    METADATA_MAJORITY,
    RANGE_MAJORITY,
    DEAD_AND_RESTART,
    WHOLE_CLUSTER,
    LOST_NODE,
    EMPTY_DISK,
    OLD_DISK,
    TWO_DISKS,
    FULL_DISK,
    CORRUPT_LOG,
    CORRUPT_SST,
    CORRUPT_BLOB,
    DELETE_SST,
    SKIPPED_WRITE,
    DRIFT,
    /** Damages rows and lets clients read them, so the run must fail. It tests the checks, and is not a default. */
    UNREPAIRED_DRIFT;

    /** Returns whether the victim's copy becomes unusable, so that the other two copies must be intact. */
    boolean destroysCopy() {
        return switch (this) {
            case LOST_NODE, EMPTY_DISK, OLD_DISK, TWO_DISKS, SKIPPED_WRITE, DRIFT, UNREPAIRED_DRIFT -> true;
            default -> damagesFiles();
        };
    }

    boolean damagesFiles() {
        return this == CORRUPT_LOG || this == CORRUPT_SST || this == CORRUPT_BLOB || this == DELETE_SST;
    }

    /** Returns whether a repair may report drift afterwards. */
    boolean causesDrift() {
        return this == SKIPPED_WRITE || this == DRIFT || damagesFiles();
    }

    /** Returns whether the fault is the death of no more nodes than the layout tolerates, so that every view read must be answered. */
    boolean isToleratedDeath() {
        return this == KILL || this == LOST_NODE || this == EMPTY_DISK || this == TWO_DISKS;
    }
}
