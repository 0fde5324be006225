import module java.base;

/**
 * Measures the floor of write latency on a set of machines: a replicated append, with no database and no TLS.
 *
 * <p>Every machine is a client, a leader and a follower. A client sends each record to a random other machine, which sends it to
 * two followers in other failure domains (sites or racks) and replies once two of the three have synced it. One thread syncs
 * all records that are waiting. The load is an open loop, timed from its schedule.
 *
 * <p>Usage, on all hosts at once: {@code java ReplicatedAppend.java LOG_FILE RATE SECONDS THIS_HOST HOST/DOMAIN...}
 */
final class ReplicatedAppend {
    private static final int PORT = 7900;
    private static final int HEADER_BYTES = 1 + Long.BYTES;

    /** The mean size of a write of the workload nilo. */
    private static final int RECORD_BYTES = 300;

    /** The load runs for this long before and after the measurement, which covers the JIT compiler and uneven starts. */
    private static final int MARGIN_SECONDS = 5;

    private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(1);

    private enum Kind {
        REQUEST,
        APPEND,
        ACKNOWLEDGEMENT,
        REPLY;

        int getPayloadBytes() {
            return this == REQUEST || this == APPEND ? RECORD_BYTES : 0;
        }
    }

    private record Proposal(int clientIndex, long requestId, long startNanos, AtomicInteger syncedCount) {}

    private final List<String> hosts;
    private final List<String> domains;
    private final int ownIndex;
    private final OutputStream[] peerStreams;
    private final CountDownLatch connected = new CountDownLatch(1);
    private final BlockingQueue<Runnable> syncCallbacks = new LinkedBlockingQueue<>();
    private final Map<Long, Proposal> proposalsById = new ConcurrentHashMap<>();
    private final AtomicLong nextProposalId = new AtomicLong();
    private final Map<Long, Long> scheduledNanosByRequestId = new ConcurrentHashMap<>();
    private final Queue<Long> clientLatencies = new ConcurrentLinkedQueue<>();
    private final Queue<Long> leaderLatencies = new ConcurrentLinkedQueue<>();
    private volatile boolean isMeasuring;

    private ReplicatedAppend(List<String> hosts, List<String> domains, int ownIndex) {
        this.hosts = hosts;
        this.domains = domains;
        this.ownIndex = ownIndex;
        this.peerStreams = new OutputStream[hosts.size()];
    }

    public static void main(String[] arguments) throws Exception {
        List<String[]> machines = Stream.of(arguments).skip(4).map(text -> text.split("/")).toList();
        List<String> hosts = machines.stream().map(fields -> fields[0]).toList();
        List<String> domains = machines.stream().map(fields -> fields[1]).toList();
        if (Set.copyOf(domains).size() < 3 || !hosts.contains(arguments[3])) {
            throw new IllegalArgumentException(
                    "expected LOG_FILE RATE SECONDS THIS_HOST HOST/DOMAIN..., with THIS_HOST and at least 3 domains");
        }
        var probe = new ReplicatedAppend(hosts, domains, hosts.indexOf(arguments[3]));
        startThread(() -> probe.syncRecords(Path.of(arguments[0])));
        startThread(probe::acceptPeers);
        probe.connectToPeers();
        probe.sendRequests(Long.parseLong(arguments[1]), Long.parseLong(arguments[2]));
        System.out.printf(
                "client %s; leader %s; %d unanswered%n",
                formatPercentiles(probe.clientLatencies),
                formatPercentiles(probe.leaderLatencies),
                probe.scheduledNanosByRequestId.size());
    }

    private void sendRequests(long requestsPerSecond, long seconds) {
        long startNanos = System.nanoTime();
        for (long requestId = 0; requestId < requestsPerSecond * (seconds + 2 * MARGIN_SECONDS); requestId++) {
            long scheduledNanos = startNanos + requestId * 1_000_000_000 / requestsPerSecond;
            while (System.nanoTime() - scheduledNanos < 0) {
                LockSupport.parkNanos(scheduledNanos - System.nanoTime());
            }
            long measuredSeconds = requestId / requestsPerSecond - MARGIN_SECONDS;
            isMeasuring = measuredSeconds >= 0 && measuredSeconds < seconds;
            if (isMeasuring) {
                scheduledNanosByRequestId.put(requestId, scheduledNanos);
            }
            sendMessage(drawPeers(1, index -> index != ownIndex)[0], Kind.REQUEST, requestId);
        }
    }

    private void handleMessage(int senderIndex, Kind kind, long id) {
        switch (kind) {
            case REQUEST -> replicateRecord(new Proposal(senderIndex, id, System.nanoTime(), new AtomicInteger()));
            case APPEND -> syncCallbacks.add(() -> sendMessage(senderIndex, Kind.ACKNOWLEDGEMENT, id));
            case ACKNOWLEDGEMENT -> countSyncedCopy(id);
            case REPLY -> {
                Long scheduledNanos = scheduledNanosByRequestId.remove(id);
                if (scheduledNanos != null) {
                    clientLatencies.add(System.nanoTime() - scheduledNanos);
                }
            }
        }
    }

    private void replicateRecord(Proposal proposal) {
        long proposalId = nextProposalId.getAndIncrement();
        proposalsById.put(proposalId, proposal);
        syncCallbacks.add(() -> countSyncedCopy(proposalId));
        for (int followerIndex : drawPeers(2, index -> !domains.get(index).equals(domains.get(ownIndex)))) {
            sendMessage(followerIndex, Kind.APPEND, proposalId);
        }
    }

    private void countSyncedCopy(long proposalId) {
        Proposal proposal = proposalsById.get(proposalId);
        if (proposal != null && proposal.syncedCount().incrementAndGet() == 2) {
            proposalsById.remove(proposalId);
            if (isMeasuring) {
                leaderLatencies.add(System.nanoTime() - proposal.startNanos());
            }
            sendMessage(proposal.clientIndex(), Kind.REPLY, proposal.requestId());
        }
    }

    private int[] drawPeers(int peerCount, IntPredicate isEligible) {
        return ThreadLocalRandom.current()
                .ints(0, hosts.size())
                .filter(isEligible)
                .distinct()
                .limit(peerCount)
                .toArray();
    }

    private Void syncRecords(Path logFile) throws IOException, InterruptedException {
        try (FileChannel log = FileChannel.open(
                logFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE)) {
            while (true) {
                List<Runnable> callbacks = new ArrayList<>(List.of(syncCallbacks.take()));
                syncCallbacks.drainTo(callbacks);
                log.write(ByteBuffer.allocate(callbacks.size() * RECORD_BYTES));
                log.force(false);
                callbacks.forEach(Runnable::run);
            }
        }
    }

    private void sendMessage(int peerIndex, Kind kind, long id) {
        ByteBuffer message = ByteBuffer.allocate(HEADER_BYTES + kind.getPayloadBytes());
        message.put((byte) kind.ordinal()).putLong(id);
        try {
            synchronized (peerStreams[peerIndex]) {
                peerStreams[peerIndex].write(message.array());
            }
        } catch (IOException _) {
            // The peer has finished. If it has failed instead, the result counts the unanswered requests.
        }
    }

    private void connectToPeers() throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(CONNECT_TIMEOUT);
        for (int index = 0; index < hosts.size(); index++) {
            Socket socket = connectToHost(hosts.get(index), deadline);
            socket.setTcpNoDelay(true);
            peerStreams[index] = socket.getOutputStream();
            new DataOutputStream(peerStreams[index]).writeInt(ownIndex);
        }
        connected.countDown();
    }

    private static Socket connectToHost(String host, Instant deadline) throws IOException, InterruptedException {
        while (true) {
            try {
                return new Socket(host, PORT);
            } catch (ConnectException exception) {
                if (Instant.now().isAfter(deadline)) {
                    throw new IOException("cannot connect to " + host + ":" + PORT, exception);
                }
                Thread.sleep(100);
            }
        }
    }

    private Void acceptPeers() throws IOException, InterruptedException {
        try (var listener = new ServerSocket(PORT, hosts.size(), InetAddress.getByName(hosts.get(ownIndex)))) {
            connected.await();
            for (int count = 0; count < hosts.size(); count++) {
                Socket socket = listener.accept();
                startThread(() -> readMessages(socket));
            }
        }
        return null;
    }

    private Void readMessages(Socket socket) throws IOException {
        try (var input = new DataInputStream(new BufferedInputStream(socket.getInputStream()))) {
            int senderIndex = input.readInt();
            while (true) {
                Kind kind = Kind.values()[input.readByte()];
                long id = input.readLong();
                input.skipNBytes(kind.getPayloadBytes());
                handleMessage(senderIndex, kind, id);
            }
        } catch (EOFException | SocketException _) {
            return null; // The peer has finished.
        }
    }

    private static void startThread(Callable<Void> task) {
        Thread.ofPlatform().daemon().start(() -> {
            try {
                task.call();
            } catch (Exception exception) {
                exception.printStackTrace();
                System.exit(1);
            }
        });
    }

    private static String formatPercentiles(Queue<Long> latencyNanos) {
        long[] sorted = latencyNanos.stream().mapToLong(Long::longValue).sorted().toArray();
        if (sorted.length == 0) {
            return "has no sample";
        }
        return String.format(
                Locale.ROOT,
                "p50 %.1f p99 %.1f ms",
                sorted[sorted.length / 2] / 1e6,
                sorted[(int) (sorted.length * 0.99)] / 1e6);
    }
}
