package io.rangeview.storage.resident;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;

import java.lang.foreign.MemorySegment;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.II_Result;
import org.openjdk.jcstress.infra.results.I_Result;

/** The races of {@link LeafLatch}, for {@code scripts/test-latch}. An outcome that is not listed fails. -1 is a discarded read. */
public final class LeafLatchRaces {
    private LeafLatchRaces() {}

    /** As a leaf, it guards a field and a page. */
    static final class Guarded extends LeafLatch {
        final MemorySegment page = MemorySegment.ofArray(new byte[Integer.BYTES]);
        int field;

        Guarded() {
            unlatch();
        }

        void incrementBoth() {
            field++;
            page.set(JAVA_INT_UNALIGNED, 0, page.get(JAVA_INT_UNALIGNED, 0) + 1);
        }

        void readBoth(II_Result result) {
            long stamp = tryStartRead();
            int fieldValue = field;
            int pageValue = page.get(JAVA_INT_UNALIGNED, 0);
            boolean isValid = validateRead(stamp);
            result.r1 = isValid ? fieldValue : -1;
            result.r2 = isValid ? pageValue : -1;
        }
    }

    @JCStressTest
    @Outcome(
            id = {"0, 0", "1, 1", "-1, -1"},
            expect = ACCEPTABLE)
    @State
    public static class ValidatedReadIsNotTorn {
        private final Guarded leaf = new Guarded();

        @Actor
        public void write() {
            if (leaf.tryLatch()) {
                leaf.incrementBoth();
                leaf.unlatch();
            }
        }

        @Actor
        public void read(II_Result result) {
            leaf.readBoth(result);
        }
    }

    @JCStressTest
    @Outcome(
            id = {"0, 0", "-1, -1"},
            expect = ACCEPTABLE)
    @State
    public static class RecycledPageIsNotAccepted {
        private final Guarded leaf = new Guarded();

        @Actor
        public void retireAndReusePage() {
            if (leaf.tryLatch()) {
                leaf.retire();
                leaf.incrementBoth();
            }
        }

        @Actor
        public void read(II_Result result) {
            leaf.readBoth(result);
        }
    }

    @JCStressTest
    @Outcome(id = "2, 2", expect = ACCEPTABLE)
    @State
    public static class WritersExcludeEachOther {
        private final Guarded leaf = new Guarded();

        @Actor
        public void writeFirst() {
            write();
        }

        @Actor
        public void writeSecond() {
            write();
        }

        @Arbiter
        public void read(II_Result result) {
            leaf.readBoth(result);
        }

        private void write() {
            while (!leaf.tryLatch()) {
                Thread.onSpinWait();
            }
            leaf.incrementBoth();
            leaf.unlatch();
        }
    }

    @JCStressTest
    @Outcome(
            id = {"1", "-1"},
            expect = ACCEPTABLE)
    @State
    public static class LeafPublishedThroughARaceIsComplete {
        static final class NewLeaf extends LeafLatch {
            int field;
        }

        private NewLeaf publishedLeaf;

        @Actor
        public void publish() {
            var leaf = new NewLeaf();
            publishedLeaf = leaf;
            leaf.field = 1;
            leaf.unlatch();
        }

        @Actor
        public void read(I_Result result) {
            NewLeaf leaf = publishedLeaf;
            long stamp = leaf == null ? LeafLatch.NO_STAMP : leaf.tryStartRead();
            int value = leaf == null ? -1 : leaf.field;
            result.r1 = leaf != null && leaf.validateRead(stamp) ? value : -1;
        }
    }
}
