package io.rangeview.architecture.violating.table;

import io.rangeview.architecture.violating.bench.ViolatingClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** Breaks the architecture rules, so that they are shown to fail. */
public final class ViolatingReplica {
    static final List<String> NAMES = new ArrayList<>();
    static int instanceCount;

    ViolatingClient client;

    CompletableFuture<Long> computeDeadline() {
        return CompletableFuture.supplyAsync(() -> System.nanoTime() + new Random().nextInt(10));
    }
}
