package io.rangeview.simulation;

import io.rangeview.codec.Encodable;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The links between simulated processes and their faults. Partitions name addresses, so they outlast restarts. */
public final class SimulatedNetwork {
    public static final int PORT = 7000;

    /** Linux's lowest retransmission timeout. */
    private static final long MIN_RETRANSMISSION_NANOS = 200_000_000;

    /** Selects messages to drop. */
    @FunctionalInterface
    public interface MessageFilter {
        boolean isDropped(long senderId, long receiverId, Channel channel, byte[] message);
    }

    private record Link(InetSocketAddress source, InetSocketAddress destination) {}

    private record SlowLink(long delayNanos, double packetLossProbability) {}

    private final Simulator simulator;
    private final Map<InetSocketAddress, SimulatedProcess> processes = new LinkedHashMap<>();
    private final Set<Link> blockedLinks = new HashSet<>();
    private final Set<Channel> blockedChannels = EnumSet.noneOf(Channel.class);
    private final Map<InetSocketAddress, SlowLink> slowLinks = new HashMap<>();
    private final Map<Link, Long> distanceNanosByLink = new HashMap<>();
    private MessageFilter filter = (_, _, _, _) -> false;
    private BiConsumer<Channel, Encodable> observer = (_, _) -> {};
    private SendListener sendListener = (_, _, _, _) -> {};

    /** Receives each message as it is sent, also one that will be lost or that a node sends to itself. */
    @FunctionalInterface
    public interface SendListener {
        void handleSend(ShardRuntime sender, long recipientId, Channel channel, byte[] bytes);
    }

    private double lossProbability;
    private double duplicationProbability;
    private long maxDelayNanos = 1_000_000;
    private long messageCount;
    private long packetCount;
    private long connectivityVersion;

    public SimulatedNetwork(Simulator simulator) {
        this.simulator = simulator;
    }

    /** Returns a distinct address for each {@code machineIndex}. Nothing binds or connects to it. */
    public static InetSocketAddress getAddress(int machineIndex) {
        int host = machineIndex + 1;
        try {
            return new InetSocketAddress(
                    InetAddress.getByAddress(new byte[] {127, 0, (byte) (host >> 8), (byte) host}), PORT);
        } catch (UnknownHostException exception) {
            throw new IllegalStateException("four bytes must form an address", exception);
        }
    }

    /** Drops what {@code source} sends to {@code destination}. The other direction still works. */
    public void blockLink(InetSocketAddress source, InetSocketAddress destination) {
        blockedLinks.add(new Link(source, destination));
        recordConnectivityChange();
    }

    /** Blocks both directions between every address of {@code side} and every address of {@code otherSide}. */
    public void partition(Collection<InetSocketAddress> side, Collection<InetSocketAddress> otherSide) {
        for (InetSocketAddress address : side) {
            for (InetSocketAddress otherAddress : otherSide) {
                blockLink(address, otherAddress);
                blockLink(otherAddress, address);
            }
        }
    }

    /** Blocks both directions between {@code address} and every other live process. */
    public void isolate(InetSocketAddress address) {
        partition(Set.of(address), processes.keySet());
    }

    /** Unblocks all links. Loss, duplication and delay stay. */
    public void healPartitions() {
        blockedLinks.clear();
        recordConnectivityChange();
    }

    public void setLossProbability(double probability) {
        lossProbability = probability;
    }

    /** Sets how often a message arrives a second time, up to two seconds later and out of order. */
    public void setDuplicationProbability(double probability) {
        duplicationProbability = probability;
    }

    /** Sets the longest one-way delay. The default is 1 ms. */
    public void setMaxDelayNanos(long delayNanos) {
        maxDelayNanos = delayNanos;
    }

    /** Delays all that {@code address} sends. A lost packet is retransmitted, and holds up those behind it. */
    public void setSlowLink(InetSocketAddress address, long delayNanos, double packetLossProbability) {
        slowLinks.put(address, new SlowLink(delayNanos, packetLossProbability));
    }

    /** Adds {@code roundTripNanos} to each round trip between the two addresses. */
    public void setDistance(InetSocketAddress address, InetSocketAddress otherAddress, long roundTripNanos) {
        distanceNanosByLink.put(new Link(address, otherAddress), roundTripNanos / 2);
        distanceNanosByLink.put(new Link(otherAddress, address), roundTripNanos / 2);
    }

    long getOneWayDistanceNanos(InetSocketAddress source, InetSocketAddress destination) {
        return distanceNanosByLink.isEmpty() ? 0 : distanceNanosByLink.getOrDefault(new Link(source, destination), 0L);
    }

    public void clearSlowLink(InetSocketAddress address) {
        slowLinks.remove(address);
    }

    /** Drops all further messages of {@code channel}, even those that a node sends to itself, which no filter sees. */
    public void blockChannel(Channel channel) {
        blockedChannels.add(channel);
    }

    boolean isBlocked(Channel channel) {
        return blockedChannels.contains(channel);
    }

    public void setFilter(MessageFilter filter) {
        this.filter = filter;
    }

    /** {@code observer} gets every message before it is encoded, also those of a node to itself. */
    public void setObserver(BiConsumer<Channel, Encodable> observer) {
        this.observer = observer;
    }

    /** Unlike an observer, a listener gets the ends of each message, and stays for the whole run. */
    public void setSendListener(SendListener listener) {
        sendListener = listener;
    }

    void reportSend(ShardRuntime sender, long recipientId, Channel channel, byte[] bytes) {
        sendListener.handleSend(sender, recipientId, channel, bytes);
    }

    void observeMessage(Channel channel, Encodable message) {
        observer.accept(channel, message);
    }

    /** Returns the number of messages sent between different nodes. */
    public long getMessageCount() {
        return messageCount;
    }

    /** Returns the number of socket writes, each of which carries one or more messages. */
    public long getPacketCount() {
        return packetCount;
    }

    public Simulator getSimulator() {
        return simulator;
    }

    /** Returns a number that changes whenever a process, a link or a connection starts or stops to work. */
    long getConnectivityVersion() {
        return connectivityVersion;
    }

    void recordConnectivityChange() {
        connectivityVersion++;
    }

    void register(SimulatedProcess process) {
        recordConnectivityChange();
        if (processes.putIfAbsent(process.getAddress(), process) != null) {
            throw new IllegalStateException("address " + process.getAddress() + " is in use");
        }
    }

    void unregister(SimulatedProcess process) {
        processes.remove(process.getAddress(), process);
        recordConnectivityChange();
    }

    @Nullable
    SimulatedProcess findProcess(InetSocketAddress address) {
        return processes.get(address);
    }

    boolean isLinkOpen(SimulatedProcess source, SimulatedProcess destination) {
        return blockedLinks.isEmpty()
                || !blockedLinks.contains(new Link(source.getAddress(), destination.getAddress()));
    }

    /** Counts a message and returns whether it is lost. */
    boolean drawLoss(long senderId, long receiverId, Channel channel, byte[] message) {
        messageCount++;
        return filter.isDropped(senderId, receiverId, channel, message) || simulator.drawBoolean(lossProbability);
    }

    boolean drawDuplication() {
        return simulator.drawBoolean(duplicationProbability);
    }

    /** Counts a socket write of {@code source}, and returns how long it travels. */
    long drawPacketDelayNanos(InetSocketAddress source) {
        packetCount++;
        SlowLink link = slowLinks.get(source);
        if (link == null) {
            return drawDelayNanos();
        }
        boolean isRetransmitted = simulator.drawBoolean(link.packetLossProbability());
        return drawDelayNanos()
                + link.delayNanos()
                + (isRetransmitted ? link.delayNanos() + MIN_RETRANSMISSION_NANOS : 0);
    }

    long drawDelayNanos() {
        return simulator.drawDelayNanos(Math.min(20_000, maxDelayNanos), maxDelayNanos);
    }
}
