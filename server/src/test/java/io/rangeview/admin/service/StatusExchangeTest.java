package io.rangeview.admin.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.node.NodeStatus;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.runtime.EventLoop;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.WorkerPool;
import io.rangeview.runtime.netty.SystemClock;
import io.rangeview.table.replica.SurvivorCheck;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class StatusExchangeTest {
    private static final long NODE_ID = 1;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> timers = new ArrayDeque<>();
    private final SingleNode node = new SingleNode(NODE_ID);

    @Test
    void answersAgainAfterDamagedMessages() {
        NodeStatus status = new FakeNode().statuses.get(NODE_ID);
        var exchange = node.startExchange(status);

        for (int round = 0; round < 2_000; round++) {
            CompletableFuture<Map<Long, NodeStatus>> result = exchange.collectStatuses();
            node.runTasks();
            assertThat(result).isDone();
        }
        node.isDamaging = false;
        CompletableFuture<Map<Long, NodeStatus>> result = exchange.collectStatuses();
        node.runTasks();

        assertThat(node.refusalCount).isPositive();
        assertThat(result).isCompletedWithValue(Map.of(NODE_ID, status));
    }

    @Test
    void asksANodeBehindABrokenLinkThroughAPeer() {
        Map<Long, NodeStatus> statuses = new FakeNode().statuses;
        var relay = new SingleNode(3);
        var otherEnd = new SingleNode(2);
        for (SingleNode end : List.of(node, otherEnd)) {
            end.peers.put(relay.id, relay);
            relay.peers.put(end.id, end);
            end.isDamaging = false;
        }
        relay.isDamaging = false;
        List.of(relay, otherEnd).forEach(peer -> peer.startExchange(statuses.get(peer.id)));

        var result = node.startExchange(statuses.get(NODE_ID)).collectStatuses();
        node.runTasks();

        assertThat(result).isCompletedWithValue(statuses);
    }

    @Test
    void pollsEachSurvivorCheckOnItsOwnNode() {
        Map<Long, NodeStatus> statuses = new FakeNode().statuses;
        var peer = new SingleNode(2);
        node.peers.put(peer.id, peer);
        peer.peers.put(node.id, node);
        node.isDamaging = false;
        peer.isDamaging = false;
        peer.startExchange(statuses.get(peer.id));

        var results =
                node.startExchange(statuses.get(NODE_ID)).pollSurvivorChecks(Map.of(0, NODE_ID, 1, peer.id, 2, 3L));
        node.runTasks();

        assertThat(results)
                .isCompletedWithValue(Map.of(0, SurvivorCheck.Result.INTACT, 1, SurvivorCheck.Result.DAMAGED));
    }

    @Test
    void nodeWithAHungDiskAnswersAStatusRequestButNoProbe() {
        Map<Long, NodeStatus> statuses = new FakeNode().statuses;
        var peer = new SingleNode(2);
        node.peers.put(peer.id, peer);
        peer.peers.put(node.id, node);
        node.isDamaging = false;
        peer.isDamaging = false;
        peer.diskWrite = new CompletableFuture<>();
        peer.startExchange(statuses.get(peer.id));
        var exchange = node.startExchange(statuses.get(NODE_ID));

        var writableNodeIds = exchange.probeDisks();
        var collectedStatuses = exchange.collectStatuses();
        node.runTasks();

        assertThat(writableNodeIds.getNow(null)).containsExactly(NODE_ID);
        assertThat(collectedStatuses.getNow(null)).containsOnlyKeys(NODE_ID, peer.id);
    }

    /** Runs tasks on the caller's thread, timers last, and delivers messages to itself and its peers. Any other exception escapes. */
    private final class SingleNode implements EventLoop, WorkerPool, Transport {
        private final long id;
        private final Map<Long, SingleNode> peers = new TreeMap<>();
        private MessageHandler handler;
        private boolean isDamaging = true;
        private int refusalCount;
        private CompletableFuture<Void> diskWrite = CompletableFuture.completedFuture(null);

        SingleNode(long id) {
            this.id = id;
        }

        StatusExchange startExchange(NodeStatus status) {
            var clock = new SystemClock();
            var runtime =
                    new ShardRuntime(id, 1, 0, 1, clock, new ClusterClock(clock), this, this, this, random.split());
            var exchange = new StatusExchange(
                    runtime,
                    this,
                    () -> CompletableFuture.completedFuture(status),
                    ranges -> CompletableFuture.completedFuture(ranges.stream()
                            .distinct()
                            .collect(Collectors.toMap(
                                    range -> range,
                                    _ -> id == NODE_ID ? SurvivorCheck.Result.INTACT : SurvivorCheck.Result.DAMAGED))),
                    () -> diskWrite);
            exchange.start();
            return exchange;
        }

        void runTasks() {
            while (!tasks.isEmpty() || !timers.isEmpty()) {
                (tasks.isEmpty() ? timers : tasks).removeFirst().run();
            }
        }

        @Override
        public void send(long nodeId, Channel channel, Encodable message) {
            byte[] bytes = isDamaging && random.nextBoolean() ? damageBytes(message.toBytes()) : message.toBytes();
            execute(() -> {
                try {
                    if (isReachable(nodeId)) {
                        peers.getOrDefault(nodeId, this).handler.handleMessage(id, new ByteReader(bytes));
                    }
                } catch (DecodingException exception) {
                    refusalCount++;
                }
            });
        }

        private byte[] damageBytes(byte[] bytes) {
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
            return random.nextInt(4) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes;
        }

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            timers.add(task);
        }

        @Override
        public void scheduleRepeatedly(long intervalNanos, Runnable task) {
            throw new UnsupportedOperationException("the exchange has no repeating timer");
        }

        @Override
        public <T> void submit(Supplier<T> task, Consumer<T> callback) {
            execute(() -> callback.accept(task.get()));
        }

        @Override
        public void setHandler(Channel channel, MessageHandler newHandler) {
            handler = newHandler;
        }

        @Override
        public void sendDeferrable(long nodeId, Channel channel, Encodable message) {
            send(nodeId, channel, message);
        }

        @Override
        public boolean defersMessagesTo(long nodeId) {
            return false;
        }

        @Override
        public void runBeforeDeferredWrites(Runnable sender) {
            sender.run();
        }

        @Override
        public void sendBulk(long nodeId, Channel channel, Encodable message) {
            throw new UnsupportedOperationException("status messages are not bulk");
        }

        @Override
        public void runWhenBulkWritable(long nodeId, Runnable sender) {
            throw new UnsupportedOperationException("status messages are not bulk");
        }

        @Override
        public void addPeerListener(PeerListener listener) {}

        @Override
        public boolean isReachable(long nodeId) {
            return nodeId == id || peers.containsKey(nodeId);
        }

        @Override
        public List<Long> getReachablePeers() {
            return List.copyOf(peers.keySet());
        }

        @Override
        public long getQueuedBytes(long nodeId) {
            return 0;
        }

        @Override
        public InetSocketAddress findPeerAddress(long nodeId) {
            throw new UnsupportedOperationException("the exchange uses only node ids");
        }

        @Override
        public void setPeerAddresses(List<InetSocketAddress> addresses) {}
    }
}
