package io.rangeview.admin.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.admin.AdminClient;
import io.rangeview.cluster.MetadataCommand;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

final class AmbiguousNodeAddressTest {
    @Test
    void removalSparesALiveNodeThatHasMovedToADeadMembersAddress() throws IOException {
        FakeNode node = new FakeNode();
        node.statuses.remove(2L);
        node.addMember(4, "127.0.0.2");
        node.setStatus(4, true, 1, List.of());

        try (AdminServer server = new AdminServer(new InetSocketAddress("127.0.0.1", 0), node, null, false)) {
            new AdminClient("127.0.0.1", server.getAddress().getPort(), null).removeNode("127.0.0.2");
        }

        assertThat(node.commands).as("submitted commands").containsExactly(new MetadataCommand.RemoveNode(2));
    }
}
