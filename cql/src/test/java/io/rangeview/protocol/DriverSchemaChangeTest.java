package io.rangeview.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.metadata.schema.KeyspaceMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.TableMetadata;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.datastax.oss.driver.api.core.type.UserDefinedType;
import com.datastax.oss.protocol.internal.ProtocolConstants.EventType;
import com.datastax.oss.protocol.internal.request.Register;
import com.datastax.oss.protocol.internal.response.event.SchemaChangeEvent;
import io.rangeview.codec.ByteWriter;
import io.rangeview.request.ReadResult;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What the stock Java driver sees of user types, options and altered tables. */
class DriverSchemaChangeTest {
    @AutoClose
    private final TestCluster cluster = new TestCluster(2);

    @AutoClose
    private final CqlSession session = cluster.createSessionBuilder().build();

    @Test
    void readsTypesStaticColumnsAndOptions() {
        session.execute("CREATE TYPE shop.\"Size\" (width int, extras tuple<text, int>)");
        session.execute("ALTER TABLE shop.items ADD sizes list<frozen<\"Size\">> STATIC");
        session.execute("ALTER TABLE shop.items WITH default_time_to_live = 7 AND compaction = {'class': 'it''s'}");

        KeyspaceMetadata keyspace = session.getMetadata().getKeyspace("shop").orElseThrow();
        UserDefinedType size = keyspace.getUserDefinedType("\"Size\"").orElseThrow();
        TableMetadata items = keyspace.getTable("items").orElseThrow();

        assertThat(size.getFieldTypes())
                .containsExactly(DataTypes.INT, DataTypes.tupleOf(DataTypes.TEXT, DataTypes.INT));
        assertThat(items.describe(false))
                .contains("\"Size\">> static", "default_time_to_live = 7", "'it''s'", "gc_grace_seconds = 864000");
        assertThat(session.prepare("SELECT sizes FROM shop.items")
                        .getResultSetDefinitions()
                        .get(0)
                        .getType())
                .isEqualTo(DataTypes.listOf(size));
    }

    @Test
    void pushesAnEventForEachChangeOfAType() throws IOException {
        try (RawClient client = RawClient.connectAndStart(cluster.getAddress(2))) {
            client.exchangeMessage(new Register(List.of(EventType.SCHEMA_CHANGE)));

            session.execute("CREATE TYPE shop.size (width int)");
            session.execute("ALTER TYPE shop.size ADD height int");
            session.execute("DROP TYPE shop.size");

            for (String changeType : List.of("CREATED", "UPDATED", "DROPPED")) {
                SchemaChangeEvent event = (SchemaChangeEvent) client.readFrame().message;
                assertThat(List.of(event.changeType, event.target, event.keyspace, event.object))
                        .containsExactly(changeType, "TYPE", "shop", "size");
            }
        }
    }

    @Test
    void decodesPreparedSelectOfAllColumnsWithTheCurrentColumns() {
        cluster.database.readHandler = request -> {
            ByteWriter row = new ByteWriter();
            request.selectors().forEach(selector -> row.writeInt(Integer.BYTES).writeInt(selector.columnId()));
            return CompletableFuture.completedFuture(new ReadResult(1, row.toByteArray(), null, List.of()));
        };
        session.execute("CREATE TABLE shop.counts (id int PRIMARY KEY, b int, c int)");
        PreparedStatement select = session.prepare("SELECT * FROM shop.counts WHERE id = 0");

        session.execute("ALTER TABLE shop.counts DROP c");
        session.execute("ALTER TABLE shop.counts ADD a int");

        // The driver still remembers the old columns, on whichever node it executes the statement.
        for (int attempt = 0; attempt < 10; attempt++) {
            assertThat(session.execute(select.bind()).one().getFormattedContents())
                    .isEqualTo("[id:0, a:3, b:1]");
        }
    }
}
