// Runs the `reference` shape of `rangeview bench-shapes` through the Node driver, and prints a line in its format.
// Usage: node benchmark_node_driver.js ADDRESS SERVER_PID,...
'use strict';

const assert = require('node:assert/strict');
const {execFileSync} = require('node:child_process');
const {randomBytes, randomInt} = require('node:crypto');
const {readFileSync} = require('node:fs');
const {setTimeout: sleep} = require('node:timers/promises');
const {Client, types} = require('cassandra-driver');

const KEYSPACE = 'rangeview_shapes';
const TABLE = `${KEYSPACE}.node_driver`;
const ROW_COUNT = 30_000;
const VIEW_KEY_COUNT = 250;
const VIEW_COLUMNS = ['c0', 'c1'];
const VALUE_COLUMNS = ['c2', 'c3', 'c4', 'c5', 'c6', 'c7'];
const COLUMNS = [...VIEW_COLUMNS, ...VALUE_COLUMNS];
const VALUE_LENGTH = 48;
const IN_FLIGHT_COUNT = 512;
const WARM_UP_MILLIS = 2_000;
const MEASURED_MILLIS = 3_000;
const MAX_VIEW_LAG_MILLIS = 10_000;

const [address, serverPids] = process.argv.slice(2);
const textPool = randomBytes(1 << 20).toString('base64');
const expectedRows = [];

function drawValue(column) {
  if (VIEW_COLUMNS.includes(column)) {
    return Math.floor((VIEW_KEY_COUNT + 1) ** Math.random()) - 1; // Log-uniform, which is close to Zipf 0.99.
  }
  const offset = randomInt(textPool.length - VALUE_LENGTH);
  return textPool.slice(offset, offset + VALUE_LENGTH);
}

// The driver assigns timestamps after an asynchronous step, so a row has at most one write in flight.
function drawRowIndex(workerIndex) {
  const ownedCount = Math.ceil((ROW_COUNT - workerIndex) / IN_FLIGHT_COUNT);
  const hotCount = Math.round(ownedCount / 10);
  return workerIndex + IN_FLIGHT_COUNT * (randomInt(5) > 0 ? randomInt(hotCount) : randomInt(hotCount, ownedCount));
}

function updateColumns(client, rowIndex, columns) {
  expectedRows[rowIndex] ??= {};
  const row = expectedRows[rowIndex];
  const values = columns.map((column) => (row[column] = drawValue(column)));
  const assignments = columns.map((column) => `${column} = ?`).join(', ');
  return client.execute(`UPDATE ${TABLE} SET ${assignments} WHERE id = ?`, [...values, rowIndex]);
}

function runWorkers(worker) {
  return Promise.all(Array.from({length: IN_FLIGHT_COUNT}, (_, workerIndex) => worker(workerIndex)));
}

async function createTables(client) {
  await client.execute(`DROP KEYSPACE IF EXISTS ${KEYSPACE}`);
  await client.execute(
    `CREATE KEYSPACE ${KEYSPACE} WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}`,
  );
  const definitions = COLUMNS.map((column) => `${column} ${VIEW_COLUMNS.includes(column) ? 'int' : 'text'}`);
  await client.execute(`CREATE TABLE ${TABLE} (id bigint PRIMARY KEY, ${definitions.join(', ')})`);
  for (const column of VIEW_COLUMNS) {
    await client.execute(`CREATE MATERIALIZED VIEW ${TABLE}_by_${column} AS SELECT * FROM ${TABLE}
        WHERE ${column} IS NOT NULL AND id IS NOT NULL PRIMARY KEY (${column}, id)`);
  }
}

async function sendUpdates(client, durationMillis) {
  const latencies = [];
  const deadline = performance.now() + durationMillis;
  await runWorkers(async (workerIndex) => {
    for (let start = performance.now(); start < deadline; start = performance.now()) {
      const columns = randomInt(3) === 0 ? VIEW_COLUMNS : VALUE_COLUMNS;
      await updateColumns(client, drawRowIndex(workerIndex), [columns[randomInt(columns.length)]]);
      latencies.push(performance.now() - start);
    }
  });
  return latencies;
}

async function checkTable(client, table) {
  const actualRows = [];
  for await (const {id, ...columns} of await client.execute(`SELECT * FROM ${table}`)) {
    assert.equal(actualRows[id.toNumber()], undefined, `${table} has row ${id} twice`);
    actualRows[id.toNumber()] = columns;
  }
  assert.equal(actualRows.length, expectedRows.length, `${table} lacks its last row, or has an extra row`);
  expectedRows.forEach((row, id) => {
    assert.deepEqual(actualRows[id], row, `row ${id} of ${table} differs from the record`);
  });
}

async function checkTables(client) {
  const deadline = performance.now() + MAX_VIEW_LAG_MILLIS;
  await checkTable(client, TABLE);
  for (const column of VIEW_COLUMNS) {
    for (let isEqual = false; !isEqual; ) {
      const isLastScan = performance.now() > deadline;
      try {
        await checkTable(client, `${TABLE}_by_${column}`);
        isEqual = true;
      } catch (error) {
        if (isLastScan) throw error;
        await sleep(200);
      }
    }
  }
}

function readServerCpuMicros(ticksPerSecond) {
  let tickCount = 0;
  for (const pid of serverPids.split(',')) {
    const fields = readFileSync(`/proc/${pid}/stat`, 'utf8').split(') ').pop().split(' ');
    tickCount += Number(fields[11]) + Number(fields[12]); // utime and stime.
  }
  return (tickCount * 1e6) / ticksPerSecond;
}

async function measureUpdates(client) {
  const ticksPerSecond = Number(execFileSync('getconf', ['CLK_TCK']));
  const startCpuMicros = readServerCpuMicros(ticksPerSecond);
  const startMillis = performance.now();
  const latencies = await sendUpdates(client, MEASURED_MILLIS);
  const rate = (latencies.length * 1e3) / (performance.now() - startMillis);
  const cpuMicros = (readServerCpuMicros(ticksPerSecond) - startCpuMicros) / latencies.length;
  latencies.sort((left, right) => left - right);
  const percentiles = [0.5, 0.99].map((share) =>
    latencies[Math.floor(share * latencies.length)].toFixed(2).padStart(8),
  );
  return ['node-driver'.padEnd(14), rate.toFixed(0).padStart(8), cpuMicros.toFixed(0).padStart(9), ...percentiles].join(
    '',
  );
}

async function runBenchmark() {
  const client = new Client({
    contactPoints: [address],
    localDataCenter: 'datacenter1',
    queryOptions: {prepare: true, consistency: types.consistencies.localQuorum},
  });
  try {
    await createTables(client);
    await checkTables(client); // Waits until the empty views answer.
    await runWorkers(async (workerIndex) => {
      for (let rowIndex = workerIndex; rowIndex < ROW_COUNT; rowIndex += IN_FLIGHT_COUNT) {
        await updateColumns(client, rowIndex, COLUMNS);
      }
    });
    await sendUpdates(client, WARM_UP_MILLIS);
    const line = await measureUpdates(client);
    await checkTables(client);
    await client.execute(`DROP KEYSPACE ${KEYSPACE}`);
    console.log(line);
  } finally {
    await client.shutdown();
  }
}

runBenchmark().catch((error) => {
  console.error(`node-driver: ${error.message}`);
  process.exitCode = 1;
});
