package io.rangeview.simulation.cluster;

import io.rangeview.codec.ByteReader;
import io.rangeview.transport.Channel;
import io.rangeview.view.stream.FrameKind;
import io.rangeview.view.stream.SourceMessage;
import io.rangeview.view.stream.StreamEvent;
import io.rangeview.view.stream.StreamRequest;
import io.rangeview.view.stream.SubscriberMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Records the messages of all streams between different nodes, from its creation on. It replaces the network's filter. */
public final class FeedTraffic {
    private final List<Sent<SourceMessage>> sourceMessages = new ArrayList<>();
    private final List<Sent<SubscriberMessage>> subscriberMessages = new ArrayList<>();
    private long byteCount;

    private record Sent<T>(long senderId, long receiverId, T message) {}

    public FeedTraffic(ShipmentCluster cluster) {
        cluster.getCluster().getNetwork().setFilter((senderId, receiverId, channel, bytes) -> {
            if (channel == Channel.FEED_SOURCE) {
                sourceMessages.add(new Sent<>(senderId, receiverId, SourceMessage.readFrom(new ByteReader(bytes))));
                byteCount += bytes.length;
            } else if (channel == Channel.FEED_SUBSCRIBER) {
                subscriberMessages.add(
                        new Sent<>(senderId, receiverId, SubscriberMessage.readFrom(new ByteReader(bytes))));
                byteCount += bytes.length;
            }
            return false;
        });
    }

    public int getMessageCount() {
        return sourceMessages.size() + subscriberMessages.size();
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Returns the highest lag that a wait for credit has caused. */
    public int getMaxLagMillis() {
        return subscriberMessages.stream()
                .mapToInt(sent -> sent.message().lagMillis())
                .max()
                .orElse(0);
    }

    public long countMessagesWithJoins() {
        return sourceMessages.stream()
                .filter(sent -> sent.message().requests().stream().anyMatch(StreamRequest.Join.class::isInstance))
                .count();
    }

    public long countJoinedFeeds() {
        return selectJoinedFeeds(sourceMessages.stream()).count();
    }

    public List<Integer> listBaseRangesJoinedBy(Machine subscriber) {
        long subscriberId = subscriber.getDisk().getNodeId();
        return selectJoinedFeeds(sourceMessages.stream().filter(sent -> sent.senderId() == subscriberId))
                .map(StreamRequest.FeedStart::baseRange)
                .toList();
    }

    private static Stream<StreamRequest.FeedStart> selectJoinedFeeds(Stream<Sent<SourceMessage>> messages) {
        return messages.flatMap(sent -> sent.message().requests().stream())
                .flatMap(
                        request -> request instanceof StreamRequest.Join join ? join.feeds().stream() : Stream.empty());
    }

    public List<StreamEvent.Frame> listFrames(FrameKind kind) {
        return selectFrames(subscriberMessages.stream())
                .filter(frame -> frame.kind() == kind)
                .toList();
    }

    public long countFramesFrom(Machine source) {
        long sourceId = source.getDisk().getNodeId();
        return selectFrames(subscriberMessages.stream().filter(sent -> sent.senderId() == sourceId))
                .count();
    }

    public long countFramesBetween(Machine source, List<Machine> subscribers) {
        return selectFrames(subscriberMessages.stream()
                        .filter(sent -> sent.senderId() == source.getDisk().getNodeId()
                                && subscribers.stream()
                                        .anyMatch(machine -> machine.getDisk().getNodeId() == sent.receiverId())))
                .count();
    }

    private static Stream<StreamEvent.Frame> selectFrames(Stream<Sent<SubscriberMessage>> messages) {
        return messages.flatMap(sent -> sent.message().events().stream())
                .filter(StreamEvent.Frame.class::isInstance)
                .map(StreamEvent.Frame.class::cast);
    }
}
