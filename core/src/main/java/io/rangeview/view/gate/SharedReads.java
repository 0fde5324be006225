package io.rangeview.view.gate;

import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.Reply;
import io.rangeview.view.gate.ViewSnapshotReader.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers equal view reads from one scan. Otherwise each read of a busy partition that is not cached would read the disk. Only the shard's event
 * loop calls it. See journal/design/shared-reads.md.
 *
 * <p>Invariant: a read gets the rows of a snapshot that was opened after it had joined, through a gate that satisfied the latest arrival among those
 * reads. So it could have got the same rows by itself. A read that joins during the scan takes part in the next one.
 */
final class SharedReads {
    /** With {@link #MAX_SHARED_RESULT_BYTES}, this bounds the replies that one scan queues at once. */
    static final int MAX_GROUP_SIZE = 16;

    static final int MAX_SHARED_RESULT_BYTES = 256 << 10;

    private final Scanner scanner;
    private final IntConsumer sharingListener;
    private final Map<Key, Group> openGroups = new HashMap<>();

    interface Scanner {
        /** Queues a scan for {@code requirement}. Each run instead satisfies that of {@code runStarter}, which it calls before it opens its snapshot. */
        void submitScan(
                ProofRequirement requirement,
                Supplier<ProofRequirement> runStarter,
                long deadlineNanos,
                Consumer<Outcome> callback);
    }

    /** All of a {@link ProofRequirement} but its arrival. */
    private record Key(
            ReadRequest request, int viewRange, long maxProofAgeNanos, long arrivalSeconds, long expirySeconds) {}

    private record Member(ProofRequirement requirement, long deadlineNanos, Consumer<Outcome> callback) {}

    /** The first {@code memberCount} members of a group, and the one among them that has arrived last. */
    private record Prefix(int memberCount, Member strictestMember) {}

    private static final class Group {
        final List<Member> members = new ArrayList<>(1);
        volatile Prefix joinedPrefix;

        /** The members of the last run. The scan's callback follows that run. */
        Prefix servedPrefix;

        Group(Member member) {
            members.add(member);
            joinedPrefix = new Prefix(1, member);
            servedPrefix = joinedPrefix;
        }

        void addMember(Member member) {
            members.add(member);
            Member strictestMember = joinedPrefix.strictestMember();
            boolean isStricter = member.requirement()
                    .arrival()
                    .isAfter(strictestMember.requirement().arrival());
            joinedPrefix = new Prefix(members.size(), isStricter ? member : strictestMember);
        }

        ProofRequirement startRun() {
            servedPrefix = joinedPrefix;
            return servedPrefix.strictestMember().requirement();
        }
    }

    /** {@code sharingListener} gets the size of each result that has needed no scan of its own. */
    SharedReads(Scanner scanner, IntConsumer sharingListener) {
        this.scanner = scanner;
        this.sharingListener = sharingListener;
    }

    void startRead(ProofRequirement requirement, long deadlineNanos, Consumer<Outcome> callback) {
        var key = new Key(
                requirement.request(),
                requirement.viewRange(),
                requirement.maxProofAgeNanos(),
                requirement.arrivalSeconds(),
                requirement.expirySeconds());
        joinGroup(key, new Member(requirement, deadlineNanos, callback));
    }

    private void joinGroup(Key key, Member member) {
        Group openGroup = openGroups.get(key);
        if (openGroup != null && openGroup.members.size() < MAX_GROUP_SIZE) {
            openGroup.addMember(member);
            return;
        }
        var group = new Group(member);
        openGroups.put(key, group);
        scanner.submitScan(
                member.requirement(),
                group::startRun,
                member.deadlineNanos(),
                outcome -> finishScan(key, group, outcome));
    }

    private void finishScan(Key key, Group group, Outcome outcome) {
        openGroups.remove(key, group);
        ReadResult sharedResult = findShareableResult(outcome.reply());
        for (int index = 0; index < group.members.size(); index++) {
            Member member = group.members.get(index);
            if (member.equals(group.servedPrefix.strictestMember())) {
                member.callback().accept(outcome);
            } else if (sharedResult != null && index < group.servedPrefix.memberCount()) {
                sharingListener.accept(sharedResult.rows().length);
                member.callback().accept(outcome);
            } else if (sharedResult != null) {
                joinGroup(key, member);
            } else {
                scanner.submitScan(
                        member.requirement(), member::requirement, member.deadlineNanos(), member.callback());
            }
        }
    }

    /** A retained snapshot belongs to one reader, and a refusal may depend on its arrival or deadline. */
    private static @Nullable ReadResult findShareableResult(Reply reply) {
        return reply instanceof Reply.Success(ReadResult result)
                        && result != null
                        && result.snapshotIds().isEmpty()
                        && result.rows().length <= MAX_SHARED_RESULT_BYTES
                ? result
                : null;
    }
}
