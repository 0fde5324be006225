package io.rangeview.transport.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RpcChannelTest {
    private record Text(String value) implements ProtobufMessage {}

    private final Simulator simulator = new Simulator(1);
    private final SimulatedProcess process = new SimulatedProcess(
            new SimulatedNetwork(simulator), SimulatedNetwork.getAddress(0), new SimulatedDisk(simulator), 1);
    private final RpcChannel<Text> channel =
            new RpcChannel<>(process.getShard(0), process.getTransport(0), Channel.TRACE);
    private final Map<String, RpcEndpoint.Caller> callersByRequest = new HashMap<>();
    private final List<String> outcomes = new ArrayList<>();

    @BeforeEach
    void startServer() {
        channel.startServer(Text.class, (caller, request) -> callersByRequest.put(request.value(), caller));
    }

    @Test
    void givesEachCallOnlyItsFirstResponse() {
        startCall("a", 5);
        startCall("b", 5);
        simulator.runFor(Duration.ofSeconds(1));

        sendResponse("b", "1");
        sendResponse("a", "2");
        sendResponse("b", "3");
        simulator.runFor(Duration.ofSeconds(10));

        assertThat(outcomes).containsExactly("b 1", "a 2");
    }

    @Test
    void expiresEachCallAtItsOwnDeadlineAndIgnoresLateResponses() {
        startCall("long", 8);
        startCall("answered", 2);
        startCall("short", 4);
        simulator.runFor(Duration.ofSeconds(1));
        sendResponse("answered", "1");

        simulator.runFor(Duration.ofSeconds(2));
        assertThat(outcomes).containsExactly("answered 1");
        simulator.runFor(Duration.ofSeconds(2));
        assertThat(outcomes).containsExactly("answered 1", "short timeout");
        sendResponse("short", "2");
        simulator.runFor(Duration.ofSeconds(4));
        assertThat(outcomes).containsExactly("answered 1", "short timeout", "long timeout");

        startCall("next", 1);
        simulator.runFor(Duration.ofSeconds(2));
        assertThat(outcomes).endsWith("next timeout");
    }

    @Test
    void deliversNotifications() {
        channel.sendNotification(process.getNodeId(), new Text("a"));

        simulator.runFor(Duration.ofSeconds(1));

        assertThat(callersByRequest).containsOnlyKeys("a");
    }

    private void startCall(String request, int timeoutSeconds) {
        channel.startCall(
                RpcRoute.createDirect(process.getNodeId()),
                new Text(request),
                Text.class,
                Duration.ofSeconds(timeoutSeconds).toNanos(),
                response ->
                        outcomes.add(request + " " + response.map(Text::value).orElse("timeout")));
    }

    private void sendResponse(String request, String response) {
        channel.sendResponse(callersByRequest.get(request), new Text(response));
    }
}
