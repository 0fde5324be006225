package io.rangeview.simulation.cluster;

import io.rangeview.request.Condition;
import io.rangeview.request.Conditions;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.model.AccountHistory;
import io.rangeview.simulation.model.AccountHistory.Append;
import io.rangeview.simulation.model.AlterationHistory;
import io.rangeview.simulation.model.LeaseHistory;
import io.rangeview.simulation.model.Ledger;
import io.rangeview.simulation.model.LedgerRow;
import io.rangeview.simulation.model.ModelWrite;
import io.rangeview.simulation.model.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * The workload on the {@link Ledger} tables: list appends, conditional writes, logged batches, TTLs, added and dropped
 * columns, and reads of all of them. Some requests are planned with the schema before the latest column change, as on a
 * coordinator that missed it. It runs beside the {@link Clients}, and sends through them.
 */
final class LedgerClients {
    private static final long MEAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final int MAX_TTL_SECONDS = 6;
    private static final int RECENT_LEASE_COUNT = 40;
    private static final int REQUESTS_PER_STALE_PLAN = 20;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Clients clients;
    private final Operator operator;
    private final SplittableRandom random;
    private final AccountHistory accounts = new AccountHistory();
    private final LeaseHistory leases = new LeaseHistory();
    private final int[] lastSeenHeads = new int[Ledger.ACCOUNT_COUNT];
    private final int[] lastSentHeads = new int[Ledger.ACCOUNT_COUNT];
    private final ArrayDeque<Integer> renewableLeases = new ArrayDeque<>();
    private final AlterationHistory alterations = new AlterationHistory();
    private Schema schemaBeforeAlteration = Schema.EMPTY;
    private boolean isStopped;

    LedgerClients(SimulatedCluster cluster, Clients clients) {
        this.cluster = cluster;
        this.simulator = cluster.getSimulator();
        this.clients = clients;
        this.operator = new Operator(cluster);
        this.random = simulator.getRandom().split();
        Arrays.fill(lastSeenHeads, Ledger.NONE);
        Arrays.fill(lastSentHeads, Ledger.NONE);
    }

    void start() {
        simulator.schedule(random.nextLong(2 * MEAN_INTERVAL_NANOS), () -> {
            if (!isStopped) {
                for (int count = random.nextInt(20) == 0 ? 8 : 1; count > 0; count--) {
                    sendRequest(cluster.drawMachine());
                }
                start();
            }
        });
    }

    void stop() {
        isStopped = true;
    }

    /** Checks every answer against the accounts that the replicas finally store. */
    void checkHistories(List<LedgerRow> finalAccounts) {
        accounts.check(finalAccounts);
        leases.check();
    }

    private void sendRequest(Machine machine) {
        Schema nodeSchema = machine.getMetadata().schema();
        boolean isPlanStale = random.nextInt(REQUESTS_PER_STALE_PLAN) == 0;
        Schema schema = (isPlanStale && schemaBeforeAlteration.version() < nodeSchema.version())
                ? schemaBeforeAlteration
                : nodeSchema;
        if (!clients.canSend(machine) || Ledger.findAccounts(schema) == null) {
            return;
        }
        int choice = random.nextInt(200);
        int account = random.nextInt(Ledger.ACCOUNT_COUNT);
        if (choice < 2) {
            operator.changeSchema(Ledger::addOrDropColumn, version -> {
                schemaBeforeAlteration = schema;
                alterations.addAlteration(version, simulator.getNowNanos());
            });
        } else if (choice < 3) {
            int tableId = (random.nextBoolean() ? Ledger.findAccounts(schema) : Ledger.findLeases(schema)).id();
            operator.changeSchema(latest -> Ledger.createOrDropView(latest, tableId));
        } else if (choice < 20) {
            sendAppend(machine, schema, List.of(account));
        } else if (choice < 55) {
            sendAppend(
                    machine,
                    schema,
                    random.ints(4, 0, Ledger.ACCOUNT_COUNT).distinct().boxed().toList());
        } else if (choice < 95) {
            sendConditionalAppend(machine, schema, account);
        } else if (choice < 130) {
            readAccounts(machine, schema, account);
        } else if (choice < 155 || leases.getLeaseCount() == 0) {
            writeLease(machine, schema);
        } else {
            readLease(machine, schema);
        }
    }

    private void sendAppend(Machine machine, Schema schema, List<Integer> accountIds) {
        Table table = Ledger.findAccounts(schema);
        Append append = accounts.addAppend(accountIds, null, Ledger.getExtraColumnId(table), simulator.getNowNanos());
        accountIds.forEach(account -> lastSentHeads[account] = append.id());
        List<PartitionWrite> writes = accountIds.stream()
                .map(account -> createAppend(schema, append, account))
                .toList();
        clients.send(
                machine,
                table.id(),
                append.toString(),
                database -> database.writeBatch(writes),
                _ -> {
                    checkPlan(schema, append);
                    recordApplied(append, writes.size() == 1 ? "list_append" : "logged_batch");
                },
                failure -> recordFailure(append.request(), failure) || isStalePlan(failure, schema, table));
    }

    private void sendConditionalAppend(Machine machine, Schema schema, int account) {
        Table table = Ledger.findAccounts(schema);
        // A head that is still in flight can make a condition fail first and hold when it is retried.
        int head = random.nextInt(4) == 0 ? lastSentHeads[account] : lastSeenHeads[account];
        Append append =
                accounts.addAppend(List.of(account), head, Ledger.getExtraColumnId(table), simulator.getNowNanos());
        Condition condition = head == Ledger.NONE
                ? new Condition.RowExists(List.of(), false)
                : new Condition.ColumnMatches(
                        List.of(),
                        Ledger.HEAD,
                        null,
                        io.rangeview.schema.Operator.EQUAL,
                        List.of(Values.encodeInt(head)));
        PartitionWrite write = createAppend(schema, append, account)
                .withConditions(new Conditions(List.of(condition), List.of(Ledger.HEAD)));
        clients.send(
                machine,
                table.id(),
                append.toString(),
                database -> database.writeIf(write),
                result -> {
                    checkPlan(schema, append);
                    if (result.isApplied()) {
                        recordApplied(append, "applied_condition");
                        return;
                    }
                    cluster.countEvent("failed_condition");
                    lastSeenHeads[account] = Ledger.decodeInt(
                            result.rows().isEmpty()
                                    ? null
                                    : result.rows().getFirst().getFirst());
                    accounts.addFailedCondition(append, lastSeenHeads[account], simulator.getNowNanos());
                },
                failure -> recordFailure(append.request(), failure) || isStalePlan(failure, schema, table));
    }

    private void writeLease(Machine machine, Schema schema) {
        boolean isRenewal = !renewableLeases.isEmpty() && random.nextInt(3) == 0;
        int lease = isRenewal ? renewableLeases.removeLast() : leases.getLeaseCount();
        int ttlSeconds = random.nextInt(isRenewal ? 0 : 1, MAX_TTL_SECONDS + 1);
        Request request = leases.addWrite(lease, ttlSeconds, simulator.getNowNanos());
        Table table = findLeaseTable(schema, lease);
        List<RowOperation.Assignment> owner = List.of(assignInt(Ledger.OWNER, lease));
        PartitionWrite write = isPermit(lease)
                ? createWrite(
                        schema,
                        table,
                        lease,
                        new RowOperation.Upsert(List.of(), true, owner, addEntry(Ledger.ACTIVE - 1), 0),
                        new RowOperation.Upsert(
                                List.of(),
                                false,
                                List.of(assignInt(Ledger.HEAD, ttlSeconds)),
                                List.of(),
                                1 + lease % 3),
                        new RowOperation.Upsert(List.of(), false, List.of(), addEntry(Ledger.ACTIVE), ttlSeconds))
                : createWrite(
                        schema, table, lease, new RowOperation.Upsert(List.of(), true, owner, List.of(), ttlSeconds));
        clients.send(
                machine,
                table.id(),
                "write of lease " + lease,
                database -> database.write(write),
                _ -> {
                    cluster.countEvent("write_with_ttl");
                    request.complete(ModelWrite.Outcome.APPLIED, simulator.getNowNanos());
                    if (!isRenewal) {
                        renewableLeases.addLast(lease);
                    }
                },
                failure -> recordFailure(request, failure));
    }

    private void readAccounts(Machine machine, Schema schema, int account) {
        Table table = drawTableOrView(schema, Ledger.findAccounts(schema));
        int keyValue = table.isView() ? account % Ledger.OWNER_COUNT : account;
        sendRead(machine, schema, table, keyValue, (rows, stalenessNanos, startNanos, source) -> {
            alterations.checkPlan(schema.version(), startNanos - stalenessNanos, source);
            int extraColumnId = Ledger.getExtraColumnId(table);
            boolean isDropped =
                    Ledger.findAccounts(cluster.getLatestMetadata().schema()).findColumn(extraColumnId) == null;
            long nowNanos = simulator.getNowNanos();
            for (LedgerRow row : rows) {
                accounts.addRow(
                        row, isDropped ? Ledger.NONE : extraColumnId, startNanos - stalenessNanos, nowNanos, source);
            }
            if (rows.isEmpty() && !table.isView()) {
                accounts.addAbsence(account, startNanos, nowNanos, source);
            }
        });
    }

    private void readLease(Machine machine, Schema schema) {
        int lease = random.nextInt(Math.max(0, leases.getLeaseCount() - RECENT_LEASE_COUNT), leases.getLeaseCount());
        Table table = drawTableOrView(schema, findLeaseTable(schema, lease));
        sendRead(machine, schema, table, lease, (rows, stalenessNanos, startNanos, source) -> {
            if (rows.size() > 1) {
                throw new AssertionError(source + " returned lease " + lease + " more than once: " + rows);
            }
            boolean isPresent =
                    (isPermit(lease) && !table.isView()) ? rows.stream().anyMatch(Ledger::isActive) : !rows.isEmpty();
            long clockErrorNanos =
                    TimeUnit.MICROSECONDS.toNanos(cluster.getClockFaults().getAllowedErrorMicros());
            leases.addRead(
                    lease, isPresent, stalenessNanos, startNanos, simulator.getNowNanos(), clockErrorNanos, source);
        });
    }

    private static boolean isPermit(int lease) {
        return lease % 2 == 1;
    }

    private static Table findLeaseTable(Schema schema, int lease) {
        return isPermit(lease) ? Ledger.findPermits(schema) : Ledger.findLeases(schema);
    }

    private interface RowHandler {
        void handleRows(List<LedgerRow> rows, long stalenessNanos, long startNanos, String source);
    }

    private void sendRead(Machine machine, Schema schema, Table table, int keyValue, RowHandler handler) {
        KeyRange keys = KeyRange.ofPrefix(RowKeys.encodeRowKey(table, List.of(Values.encodeInt(keyValue)), List.of()));
        ReadRequest request = Ledger.createRead(table, schema.version(), keys, random.nextBoolean());
        long stalenessNanos = table.isView() && !request.isSerial() ? Ledger.MAX_STALENESS_NANOS : 0;
        long startNanos = simulator.getNowNanos();
        String source = "read of " + table.name() + " through " + machine;
        clients.send(
                machine,
                table.id(),
                source,
                database -> database.read(request),
                result -> {
                    if (!cluster.wasDamagedSince(startNanos)) {
                        cluster.countEvent("ledger_read");
                        handler.handleRows(Ledger.decodeRows(request, result), stalenessNanos, startNanos, source);
                    }
                },
                failure -> isStalePlan(failure, schema, table));
    }

    private void checkPlan(Schema schema, Append append) {
        alterations.checkPlan(schema.version(), append.request().getStartNanos(), append.toString());
    }

    private boolean isStalePlan(RequestException failure, Schema plannedSchema, Table table) {
        boolean isStale = failure.getKind() == RequestException.Kind.STALE_SCHEMA
                && cluster.getLatestMetadata().schema().isPlanStale(table.id(), plannedSchema.version());
        if (isStale) {
            cluster.countEvent("stale_plan");
        }
        return isStale;
    }

    private Table drawTableOrView(Schema schema, Table baseTable) {
        return random.nextBoolean() ? baseTable : cluster.drawElement(schema.getViewsOf(baseTable.id()));
    }

    private void recordApplied(Append append, String eventName) {
        cluster.countEvent(eventName);
        append.request().complete(ModelWrite.Outcome.APPLIED, simulator.getNowNanos());
        append.accounts().forEach(account -> lastSeenHeads[account] = append.id());
    }

    /** Returns false, because no failure is the right answer to a write of this workload. */
    private boolean recordFailure(Request request, RequestException failure) {
        if (failure.getKind() != RequestException.Kind.TIMEOUT) {
            request.complete(ModelWrite.Outcome.NOT_APPLIED, simulator.getNowNanos());
        }
        return false;
    }

    private static PartitionWrite createAppend(Schema schema, Append append, int account) {
        List<RowOperation.Assignment> assignments = new ArrayList<>(List.of(
                assignInt(Ledger.OWNER, append.id() % Ledger.OWNER_COUNT), assignInt(Ledger.HEAD, append.id())));
        if (append.extraColumnId() != Ledger.NONE) {
            assignments.add(assignInt(append.extraColumnId(), append.id()));
        }
        return createWrite(
                schema,
                Ledger.findAccounts(schema),
                account,
                new RowOperation.Upsert(List.of(), false, assignments, addEntry(append.id()), 0));
    }

    private static List<ElementUpdate> addEntry(int entry) {
        byte[] elements = Values.encodeElements(List.of(Values.encodeInt(entry)));
        return List.of(new ElementUpdate(Ledger.ENTRIES, ElementUpdate.Kind.ADD, null, elements));
    }

    private static PartitionWrite createWrite(Schema schema, Table table, int id, RowOperation... operations) {
        return new PartitionWrite(
                table.id(),
                schema.version(),
                List.of(Values.encodeInt(id)),
                List.of(operations),
                WriteTimestamp.NONE,
                true);
    }

    private static RowOperation.Assignment assignInt(int columnId, int value) {
        return new RowOperation.Assignment(columnId, Values.encodeInt(value));
    }
}
