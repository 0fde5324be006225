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
import io.rangeview.schema.UserType;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Derives the events that tell drivers how two versions of the metadata differ. */
final class MetadataEvents {
    /** @param name null for a keyspace */
    private record SchemaObject(
            String target, String keyspace, @Nullable String name) {
        Event createEvent(String changeType) {
            return new SchemaChangeEvent(changeType, target, keyspace, name, List.of());
        }
    }

    private MetadataEvents() {}

    static List<Event> computeEvents(ClusterMetadata before, ClusterMetadata after) {
        List<Event> events = new ArrayList<>();
        if (!before.members().equals(after.members())) {
            addTopologyEvents(TopologyChangeType.REMOVED_NODE, before, after, events);
            addTopologyEvents(TopologyChangeType.NEW_NODE, after, before, events);
        }
        if (before.schema().version() != after.schema().version()) {
            addSchemaEvents(indexDefinitions(before.schema()), indexDefinitions(after.schema()), events);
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

    /** Drops come first, dependants before what they depend on. */
    private static void addSchemaEvents(
            SequencedMap<SchemaObject, Object> before, SequencedMap<SchemaObject, Object> after, List<Event> events) {
        for (SchemaObject object : before.sequencedKeySet().reversed()) {
            if (!after.containsKey(object)) {
                events.add(object.createEvent(SchemaChangeType.DROPPED));
            }
        }
        after.forEach((object, definition) -> {
            Object previous = before.get(object);
            if (!definition.equals(previous)) {
                events.add(object.createEvent(previous == null ? SchemaChangeType.CREATED : SchemaChangeType.UPDATED));
            }
        });
    }

    private static SequencedMap<SchemaObject, Object> indexDefinitions(Schema schema) {
        SequencedMap<SchemaObject, Object> definitions = new LinkedHashMap<>();
        for (Keyspace keyspace : schema.keyspaces()) {
            definitions.put(
                    new SchemaObject(/* target= */ SchemaChangeTarget.KEYSPACE, keyspace.name(), null),
                    keyspace.withUserTypes(List.of()));
            for (UserType type : keyspace.userTypes()) {
                definitions.put(new SchemaObject(SchemaChangeTarget.TYPE, keyspace.name(), type.name()), type);
            }
        }
        for (Table table : schema.listNamedTables()) {
            definitions.put(
                    new SchemaObject(SchemaChangeTarget.TABLE, table.keyspace(), table.name()),
                    List.of(table, schema.listIndexesOf(table.id())));
        }
        return definitions;
    }
}
