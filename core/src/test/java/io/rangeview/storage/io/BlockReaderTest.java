package io.rangeview.storage.io;

import static io.rangeview.storage.io.BlockFile.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.ReadError;
import io.rangeview.storage.StorageException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Both readers on a real file. A test may replace the result of each read, as a failing disk would. */
@EnabledOnOs(OS.LINUX)
class BlockReaderTest {
    private static final int PAGE_COUNT = 300;

    abstract static class ReaderContract {
        final SplittableRandom random = new SplittableRandom(1);
        final byte[] content = new byte[PAGE_COUNT * PAGE_BYTES];
        volatile LongUnaryOperator resultFault = result -> result;
        BlockReader reader;
        BlockDirectory files;
        BlockFile file;

        @TempDir
        Path directory;

        abstract BlockReader openReader();

        @BeforeEach
        void writeFile() {
            reader = openReader();
            files = new DirectDirectory(directory, reader, new FileCalls() {
                @Override
                public long pread(MemorySegment callState, int descriptor, MemorySegment output, long offset) {
                    return injectFault(super.pread(callState, descriptor, output, offset), output);
                }
            });
            file = files.openFile("blocks");
            random.nextBytes(content);
            file.allocateSpace(0, content.length);
            file.writeBytes(0, content, content.length);
            file.sync();
        }

        @AfterEach
        void closeFile() {
            file.close();
            reader.close();
        }

        @Test
        void readsManyBlocksOfAnySizeAtOnce() {
            assertBlockingReads();
            assertRandomReads();
        }

        @Test
        void continuesShortReads() {
            resultFault = result -> result > PAGE_BYTES ? result / 2 + PAGE_BYTES / 4 : result;

            assertBlockingReads();

            assertRandomReads();
        }

        @Test
        void reportsAnErrorOfTheDeviceToItsReadAlone() {
            var readCount = new AtomicInteger();
            resultFault = result -> readCount.incrementAndGet() % 10 == 0 ? -ReadError.ENODATA.getErrno() : result;

            List<CompletableFuture<byte[]>> reads =
                    IntStream.range(0, 200).mapToObj(page -> queueRead(page, 1)).toList();

            List<Throwable> failures = new ArrayList<>();
            for (int page = 0; page < reads.size(); page++) {
                Throwable failure = reads.get(page).handle((_, cause) -> cause).join();
                if (failure == null) {
                    assertThat(reads.get(page).join()).isEqualTo(getPages(page, 1));
                } else {
                    failures.add(failure);
                }
            }
            assertThat(failures)
                    .hasSize(20)
                    .allMatch(failure -> failure instanceof CorruptionException damage
                            && damage.isReadError()
                            && directory.resolve("blocks").equals(damage.getUnreadableFile()));
        }

        @Test
        void failsAReadWhoseSecondStepFails() {
            var readCount = new AtomicInteger();
            resultFault = _ -> readCount.incrementAndGet() == 1 ? PAGE_BYTES : -ReadError.EIO.getErrno();

            assertThatThrownBy(queueRead(0, 4)::join).hasCauseInstanceOf(CorruptionException.class);
        }

        @Test
        void failsAReadBeyondTheEndOfTheFile() {
            for (int firstPage : new int[] {PAGE_COUNT - 1, PAGE_COUNT}) {
                assertThatThrownBy(queueRead(firstPage, 2)::join)
                        .cause()
                        .isInstanceOfSatisfying(
                                CorruptionException.class,
                                damage -> assertThat(damage.isReadError()).isFalse());
            }
        }

        @Test
        void failsBlockingReadsAtAnErrorOfTheDevice() {
            resultFault = _ -> -ReadError.EIO.getErrno();

            assertThatThrownBy(this::assertBlockingReads)
                    .isInstanceOfSatisfying(
                            CorruptionException.class,
                            damage -> assertThat(damage.getTableFileNames()).containsExactly("blocks"));
            resultFault = result -> result;
            assertBlockingReads();
        }

        @Test
        void failsAReadOfLessThanAPage() {
            resultFault = _ -> 512;

            assertThatThrownBy(queueRead(0, 1)::join).hasCauseInstanceOf(CorruptionException.class);
        }

        @Test
        void endsTheQueuedReadsWhenClosedAndFailsLaterOnes() {
            List<CompletableFuture<byte[]>> reads =
                    IntStream.range(0, 200).mapToObj(page -> queueRead(page, 1)).toList();

            reader.close();

            assertThat(reads).allMatch(read -> read.isDone() && !read.isCompletedExceptionally());
            assertThatThrownBy(queueRead(0, 1)::join).cause().isExactlyInstanceOf(StorageException.class);
        }

        @Test
        void failsAReadOfAClosedFile() {
            file.close();

            assertThatThrownBy(queueRead(0, 1)::join).cause().isExactlyInstanceOf(StorageException.class);
        }

        /** Also overwrites the bytes that the faulty read has not delivered. */
        long injectFault(long result, MemorySegment output) {
            long faultyResult = resultFault.applyAsLong(result);
            output.asSlice(Math.max(0, faultyResult)).fill((byte) 0xDB);
            return faultyResult;
        }

        void assertBlockingReads() {
            byte[] output = new byte[3 * content.length];
            byte[] expectedOutput = new byte[output.length];
            List<BlockRead> reads = new ArrayList<>();
            for (int index = 0, outputOffset = 0; index < 150; index++) {
                int pageCount = index == 100 ? PAGE_COUNT - 1 : random.nextInt(1, 4);
                int offset = random.nextInt(PAGE_COUNT - pageCount + 1) * PAGE_BYTES;
                reads.add(new BlockRead(file, offset, pageCount * PAGE_BYTES, output, outputOffset));
                System.arraycopy(content, offset, expectedOutput, outputOffset, pageCount * PAGE_BYTES);
                outputOffset += pageCount * PAGE_BYTES;
            }
            files.readBlocks(reads);
            assertThat(output).isEqualTo(expectedOutput);
        }

        void assertRandomReads() {
            List<Runnable> checks = new ArrayList<>();
            for (int count = 0; count < 300; count++) {
                int pageCount = count % 30 == 0 ? 100 : random.nextInt(1, 5);
                int firstPage = random.nextInt(PAGE_COUNT - pageCount + 1);
                CompletableFuture<byte[]> read = queueRead(firstPage, pageCount);
                checks.add(() -> assertThat(read.join()).isEqualTo(getPages(firstPage, pageCount)));
            }
            checks.forEach(Runnable::run);
        }

        byte[] getPages(int firstPage, int pageCount) {
            return Arrays.copyOfRange(content, firstPage * PAGE_BYTES, (firstPage + pageCount) * PAGE_BYTES);
        }

        CompletableFuture<byte[]> queueRead(int firstPage, int pageCount) {
            var result = new CompletableFuture<byte[]>();
            file.queueRead((long) firstPage * PAGE_BYTES, pageCount * PAGE_BYTES, new BlockFile.ReadCallback() {
                @Override
                public void handleBytes(byte[] bytes) {
                    result.complete(Arrays.copyOf(bytes, pageCount * PAGE_BYTES));
                }

                @Override
                public void handleFailure(StorageException failure) {
                    result.completeExceptionally(failure);
                }
            });
            return result;
        }
    }

    @Nested
    class Threads extends ReaderContract {
        @Override
        BlockReader openReader() {
            return new ThreadBlockReader();
        }
    }

    @Nested
    class Aio extends ReaderContract {
        private static final int EBADF = 9;
        private static final int EAGAIN = 11;

        private final AtomicInteger submissionCount = new AtomicInteger();

        /** Returns the most reads that a submission starts, or its negated errno. */
        private volatile LongUnaryOperator submissionFault = _ -> AioBlockReader.SLOT_COUNT;

        private volatile boolean failsToReceive;

        @Override
        BlockReader openReader() {
            return new AioBlockReader(slotCount -> new AioContext(slotCount) {
                private final MemorySegment[] outputs = new MemorySegment[AioBlockReader.SLOT_COUNT];

                @Override
                void prepareRead(int slot, int descriptor, long offset, MemorySegment output) {
                    outputs[slot] = output;
                    super.prepareRead(slot, descriptor, offset, output);
                }

                @Override
                long submitReads(int[] slots, int count) {
                    long limit = submissionFault.applyAsLong(submissionCount.incrementAndGet());
                    return limit < 0 ? limit : super.submitReads(slots, (int) Math.min(count, limit));
                }

                @Override
                int receiveEvents(int minCount, long timeoutNanos) {
                    if (failsToReceive) {
                        throw new StorageException("injected failure");
                    }
                    return super.receiveEvents(minCount, timeoutNanos);
                }

                @Override
                long getEventResult(int eventIndex) {
                    return injectFault(super.getEventResult(eventIndex), outputs[getEventSlot(eventIndex)]);
                }
            });
        }

        @Test
        void repeatsPartialAndRefusedSubmissions() {
            submissionFault = number -> number % 3 == 1 ? -EAGAIN : 2;

            assertBlockingReads();

            assertRandomReads();
        }

        @Test
        void failsOnlyTheReadThatTheKernelRejects() {
            submissionFault = number -> number == 1 ? -EBADF : AioBlockReader.SLOT_COUNT;

            CompletableFuture<byte[]> rejectedRead = queueRead(0, 1);

            assertRandomReads();
            assertThatThrownBy(rejectedRead::join).cause().isExactlyInstanceOf(StorageException.class);
        }

        @Test
        void failsAllReadsAfterAFailureOfTheContext() {
            failsToReceive = true;

            IntStream.range(0, 200)
                    .mapToObj(page -> queueRead(page, 1))
                    .toList()
                    .forEach(read -> assertThatThrownBy(read::join).hasMessageContaining("injected failure"));
        }
    }
}
