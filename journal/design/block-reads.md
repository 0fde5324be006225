# Queued reads of blocks

**Problem.** Beyond memory, a write reads its base row on each replica. A thread that blocks for one read pays for a sleep and a wake-up, and a shard's loop must not block at all.

| Option | Verdict |
| --- | --- |
| io_uring | Docker's default seccomp profile refuses it |
| The caller runs `io_submit` | It waits for the file system's locks and metadata, so it could stall a loop |
| A pool of threads with `pread` | `ThreadBlockReader`, the fallback where AIO is refused |
| **Linux AIO on one thread** | `AioBlockReader` |

The AIO thread has no `eventfd`. While reads run, it waits for 16 of them or 200 µs, and then takes the new ones. So a caller makes a system call only if the thread is idle.

## Measurement

`BlockReadBenchmark`: random direct reads of 4 KiB from a file of 1 GiB on ext4, on three cores of a busy virtual machine. One caller queues a batch and waits for it.
Cells are the process's CPU time for a read in µs, with the caller's, in the three rounds after a warm-up. Disk interrupts are not counted.

| Reads in a batch | Threads | AIO | AIO: µs for the batch |
| --- | --- | --- | --- |
| 1, by a blocking call of the caller | 35; 34; 24 | | |
| 1 | 84; 87; 81 | 90; 96; 83 | 158-174 |
| 4 | 50; 58; 52 | 26; 26; 26 | 199-218 |
| 16 | 43; 35; 35 | **9.8; 8.5; 9.2** | 323-387 |
| 64 | 25; 20; 19 | **6.1; 5.5; 5.5** | 650-801 |

We had expected 9 µs in batches of four, from a program in which the caller itself submits. But a batch costs about 80 µs here for the three wake-ups of its hand-over, and a read only 4 to 5 µs.
**So a single queued read costs more than twice a blocking one, and the queue pays from about four reads.** Callers must queue the misses of a whole turn together.

## Faults

A read that the kernel ends early continues at its last whole page. One that delivers no page is an error, and never an absence. `BlockReaderTest` gives both readers errors, short reads and
truncated files, and gives AIO partial and refused submissions. ARM64 has other system call numbers and another `O_DIRECT`. They are from the kernel's headers, and untested.
