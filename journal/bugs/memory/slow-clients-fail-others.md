# Slow clients failed the requests of others

**Found by** independent model testers (stress, assumptions).

**How it showed.** Three connections that left a page of 16 MiB unread made all other reads of over 64 KiB `Overloaded` for up to a minute. And beside 250 slow uploads
of protocol version 5, a fast client lost its connection.

**Cause.** At the node's limit of unsent responses or of incomplete segments, the connection that came next was refused or closed, and not those that held the memory.

**Fix.** `BufferEviction` closes the connections that have made no progress for longest, for both limits. A paused reader is closed only after 5 s, and only if a connection
without unsent bytes would be refused. Until then, and beside readers that are slow but progress, responses of up to an eighth of the limit use a reserve (`ResponseMemory`).

**Two regressions of the first fix**, found by an independent model tester (reads):

- An unread result of 62 MB made every unpaged read above 256 KiB `Overloaded`, and was not evicted. Its bytes were in `LARGE_RESULTS`, whose refusal precedes the check that evicts.
  They now have their own account, `UNSENT_RESULTS`. While that is not empty, other results get what they can borrow, and any `Overloaded` to a connection without unsent bytes evicts stalled ones.
- A client that read 100 kB/s was closed. Progress was what the socket accepted, which is nothing until a third of its send buffer is free. The kernel's time of the last data sent now counts too.
  `TCP_NOTSENT_LOWAT` on every connection was rejected without a measurement, because it changes when all connections stop reading.

**Test.** `SlowClientTest`.

**Cost.** Unsent responses can take half as much memory again. A response above the reserve's share, 2.6 MB with `512m`, still gets `Overloaded` for those 5 s, or while progressing readers fill the limit.
The refusal that evicts an unread result is not undone: only the retry succeeds. Without epoll, or if its receive window opens less often than every 5 s, a slow reader still counts as stalled.
