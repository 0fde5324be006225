package io.rangeview.coordinator;

import io.rangeview.cluster.Member;
import io.rangeview.coordinator.trace.TraceRecorder;
import io.rangeview.request.Reply;
import io.rangeview.schema.Table;

/** Describes the attempts of one {@link Call} of a traced request. */
record CallTrace(TraceRecorder recorder, CoordinatorEnvironment environment) {
    void recordAttempt(Call call) {
        String relay =
                call.getTargetId() == call.getDestinationId() ? "" : " through " + formatNode(call.getTargetId());
        recorder.addEvent(
                environment.runtime().nodeId(),
                "Sending attempt " + call.getAttemptCount() + " of " + formatCall(call) + " to "
                        + formatNode(call.getDestinationId()) + relay);
    }

    void recordReply(Call call, int attempt, Reply reply) {
        String activity = switch (reply) {
            case Reply.Success _
            when call.getOperation().isWrite() ->
                "Applied " + formatCall(call) + ", synced by a majority of "
                        + environment.metadata().get().getReplicas(call.getRange()).stream()
                                .map(this::formatNode)
                                .toList();
            case Reply.Success success ->
                "Answered " + formatCall(call) + "; rows: "
                        + (success.result() == null ? 0 : success.result().rowCount());
            case Reply.Failure failure ->
                "Failed " + formatCall(call) + ": " + failure.failure().getKind();
            case Reply.Retry retry ->
                "Declined " + formatCall(call) + ": " + retry.cause().getMessage();
        };
        if (call.isCurrentAttempt(attempt)) {
            recorder.addEvent(call.getDestinationId(), activity);
        } else {
            recorder.addEvent(environment.runtime().nodeId(), "Late answer to attempt " + attempt + ". " + activity);
        }
    }

    private String formatCall(Call call) {
        Table table = environment
                .metadata()
                .get()
                .schema()
                .findTable(call.getOperation().getTableId());
        return (call.getOperation().isWrite() ? "the write" : "the read") + " in range " + call.getRange()
                + (table == null ? "" : " of " + table.getQualifiedName());
    }

    private String formatNode(long nodeId) {
        Member member = environment.metadata().get().findMember(nodeId);
        return member == null ? "node " + nodeId : member.info().address();
    }
}
