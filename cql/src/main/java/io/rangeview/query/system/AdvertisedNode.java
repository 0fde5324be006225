package io.rangeview.query.system;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.NodeInfo;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * A node as drivers see it: a CQL address. A member that rejoined with an empty disk shares its address with its former
 * id until that has left, and drivers see one node throughout.
 *
 * @param members the members at {@code cqlAddress}, in joining order
 */
public record AdvertisedNode(InetSocketAddress cqlAddress, List<Member> members) {

    /** Returns the cluster's nodes, in joining order. */
    public static List<AdvertisedNode> listNodes(ClusterMetadata metadata) {
        Map<InetSocketAddress, List<Member>> membersByAddress = new LinkedHashMap<>();
        for (Member member : metadata.members()) {
            NodeInfo info = member.info();
            InetSocketAddress address = new InetSocketAddress(InetAddress.ofLiteral(info.address()), info.cqlPort());
            membersByAddress.computeIfAbsent(address, _ -> new ArrayList<>()).add(member);
        }
        List<AdvertisedNode> nodes = new ArrayList<>();
        membersByAddress.forEach((address, members) -> nodes.add(new AdvertisedNode(address, List.copyOf(members))));
        return nodes;
    }

    public Member getNewestMember() {
        return members.getLast();
    }

    public boolean hasMember(long nodeId) {
        return members.stream().anyMatch(member -> member.getId() == nodeId);
    }

    UUID computeHostId(UUID clusterId) {
        String name = clusterId + " " + cqlAddress.getAddress().getHostAddress() + " " + cqlAddress.getPort();
        return UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8));
    }
}
