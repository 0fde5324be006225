package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.ProtocolConstants.SchemaChangeTarget;
import com.datastax.oss.protocol.internal.ProtocolConstants.SchemaChangeType;
import com.datastax.oss.protocol.internal.ProtocolConstants.TopologyChangeType;
import com.datastax.oss.protocol.internal.response.Event;
import com.datastax.oss.protocol.internal.response.event.SchemaChangeEvent;
import com.datastax.oss.protocol.internal.response.event.TopologyChangeEvent;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.query.system.AdvertisedNode;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Derives the events that tell drivers how two versions of the metadata differ. */
final class MetadataEvents {
    private MetadataEvents() {}

    static List<Event> computeEvents(ClusterMetadata before, ClusterMetadata after) {
        List<Event> events = new ArrayList<>();
        if (!before.members().equals(after.members())) {
            addTopologyEvents(TopologyChangeType.REMOVED_NODE, before, after, events);
            addTopologyEvents(TopologyChangeType.NEW_NODE, after, before, events);
        }
        if (before.schema().version() != after.schema().version()) {
            addDropEvents(before.schema(), after.schema(), events);
            addCreateAndUpdateEvents(before.schema(), after.schema(), events);
        }
        return events;
    }

    /** Adds an event for each address that is in {@code present} and not in {@code absent}. */
    private static void addTopologyEvents(
            String changeType, ClusterMetadata present, ClusterMetadata absent, List<Event> events) {
        List<InetSocketAddress> otherAddresses = AdvertisedNode.listNodes(absent).stream()
                .map(AdvertisedNode::cqlAddress)
                .toList();
        for (AdvertisedNode node : AdvertisedNode.listNodes(present)) {
            if (!otherAddresses.contains(node.cqlAddress())) {
                events.add(new TopologyChangeEvent(changeType, node.cqlAddress()));
            }
        }
    }

    private static void addDropEvents(Schema before, Schema after, List<Event> events) {
        for (Table table : before.tables().reversed()) {
            if (after.findTable(table.keyspace(), table.name()) == null) {
                events.add(createSchemaEvent(SchemaChangeType.DROPPED, table.keyspace(), table.name()));
            }
        }
        for (Keyspace keyspace : before.keyspaces()) {
            if (after.findKeyspace(keyspace.name()) == null) {
                events.add(createSchemaEvent(SchemaChangeType.DROPPED, keyspace.name(), null));
            }
        }
    }

    private static void addCreateAndUpdateEvents(Schema before, Schema after, List<Event> events) {
        for (Keyspace keyspace : after.keyspaces()) {
            Keyspace previous = before.findKeyspace(keyspace.name());
            if (!keyspace.equals(previous)) {
                events.add(createSchemaEvent(getChangeType(previous), keyspace.name(), null));
            }
        }
        for (Table table : after.tables()) {
            Table previous = before.findTable(table.keyspace(), table.name());
            if (!table.equals(previous)) {
                events.add(createSchemaEvent(getChangeType(previous), table.keyspace(), table.name()));
            }
        }
    }

    private static String getChangeType(@Nullable Object previous) {
        return previous == null ? SchemaChangeType.CREATED : SchemaChangeType.UPDATED;
    }

    private static Event createSchemaEvent(String changeType, String keyspace, @Nullable String table) {
        String target = table == null ? SchemaChangeTarget.KEYSPACE : SchemaChangeTarget.TABLE;
        return new SchemaChangeEvent(changeType, target, keyspace, table, List.of());
    }
}
