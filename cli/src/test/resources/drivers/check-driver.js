// Runs the checks that DriverIT names on standard input, through the Node driver with its default settings.
// Usage: node check-driver.js ADDRESS CLUSTER_DIRECTORY
'use strict';

const assert = require('node:assert/strict');
const {readFileSync} = require('node:fs');
const {createInterface} = require('node:readline');
const {setTimeout: sleep} = require('node:timers/promises');
const {promisify} = require('node:util');
const {Client, auth, errors, types} = require('cassandra-driver');
const {wrapClient} = require('./rangeview');

const NODE_COUNT = 3;
const ROW_COUNT = 25;
const TIMEOUT_MILLIS = 60_000;
const PREPARED = {prepare: true};
const [address, clusterDirectory] = process.argv.slice(2);

async function createSchema(client) {
  const statements = [
    "CREATE KEYSPACE market WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}",
    'CREATE TABLE market.items (id int PRIMARY KEY, owner text, price decimal, lifetime duration, payload blob)',
    `CREATE MATERIALIZED VIEW market.items_by_owner AS SELECT id, owner FROM market.items
       WHERE owner IS NOT NULL AND id IS NOT NULL PRIMARY KEY (owner, id) WITH CLUSTERING ORDER BY (id DESC)`,
  ];
  for (const statement of statements) {
    const result = await client.execute(statement);
    assert.ok(result.info.isSchemaInAgreement);
  }
}

async function checkMetadata(client) {
  assert.equal(client.hosts.length, NODE_COUNT);
  const table = await client.metadata.getTable('market', 'items');
  assert.deepEqual(
    table.partitionKeys.map((column) => column.name),
    ['id'],
  );
  assert.equal(table.isCompact, false);
  const view = await client.metadata.getMaterializedView('market', 'items_by_owner');
  assert.equal(view.tableName, 'items');
  assert.deepEqual(view.clusteringOrder, ['DESC']);
  assert.equal(client.getReplicas('market', Buffer.from([0, 0, 0, 1])).length, NODE_COUNT);
}

async function checkValues(client) {
  const insert = 'INSERT INTO market.items (id, price, lifetime, payload) VALUES (?, ?, ?, ?)';
  const payload = Buffer.alloc(200_000, 7);
  await client.execute(insert, [0, '12.50', types.Duration.fromString('1mo2d3h'), payload], PREPARED);
  await client.execute(insert, [0, null, types.unset, types.unset], PREPARED);

  const row = (await client.execute('SELECT * FROM market.items WHERE id = :id', {id: 0}, PREPARED)).first();
  assert.equal(row.price, null);
  assert.equal(row.lifetime.toString(), '1mo2d3h');
  assert.deepEqual(row.payload, payload);
}

async function checkConditionalBatch(client) {
  await client.execute('CREATE TABLE market.owners (id text PRIMARY KEY, item_id int)');
  const batch = [
    {query: 'UPDATE market.items SET owner = ? WHERE id = 0 IF owner = null', params: ['bo']},
    {query: 'INSERT INTO market.owners (id, item_id) VALUES (?, 0) IF NOT EXISTS', params: ['bo']},
  ];
  assert.ok((await client.batch(batch, PREPARED)).wasApplied());

  const result = await client.batch(batch, PREPARED);
  assert.ok(!result.wasApplied());
  assert.deepEqual(
    result.rows.map((row) => [row['[table]'], row['items.id'], row['items.owner'], row['owners.id']]),
    [
      ['items', 0, 'bo', null],
      ['owners', null, null, 'bo'],
    ],
  );
}

async function readViewIds(client) {
  const options = {...PREPARED, fetchSize: 10, consistency: types.consistencies.serial};
  const ids = [];
  for await (const row of await client.execute(
    'SELECT id FROM market.items_by_owner WHERE owner = ?',
    ['ana'],
    options,
  )) {
    ids.push(row.id);
  }
  return ids;
}

async function retryUntilSuccess(action) {
  const deadline = Date.now() + TIMEOUT_MILLIS;
  for (;;) {
    try {
      return await action();
    } catch (error) {
      if (error instanceof assert.AssertionError || Date.now() > deadline) {
        throw error;
      }
      await sleep(100);
    }
  }
}

async function checkViewPaging(client) {
  await retryUntilSuccess(() => readViewIds(client));
  const ids = Array.from({length: ROW_COUNT}, (_, index) => ROW_COUNT - index);
  await Promise.all(
    ids.map((id) => client.execute('UPDATE market.items SET owner = ? WHERE id = ?', ['ana', id], PREPARED)),
  );
  assert.deepEqual(await readViewIds(client), ids);
}

async function checkErrors(client) {
  await assert.rejects(client.execute('SELEKT'), {code: types.responseErrorCodes.syntaxError});
  await assert.rejects(client.execute('SELECT * FROM market.absent'), {code: types.responseErrorCodes.invalid});
}

async function checkLogin(client) {
  const refusedClient = createClient('incorrect');
  await assert.rejects(refusedClient.connect(), (error) =>
    Object.values(error.innerErrors).every((cause) => cause instanceof errors.AuthenticationError),
  );
  await refusedClient.shutdown();
  await client.connect();
}

async function writeAndReadView(client, id, options) {
  await retryUntilSuccess(() => client.execute('UPDATE market.items SET owner = ? WHERE id = ?', ['ana', id], options));
  assert.equal((await retryUntilSuccess(() => readViewIds(client)))[0], id);
}

async function checkWithoutContactPoint(client) {
  await writeAndReadView(client, ROW_COUNT + 1, PREPARED);
}

async function checkRestartedContactPoint(client) {
  await writeAndReadView(client, ROW_COUNT + 2, {...PREPARED, host: client.hosts.get(`${address}:9042`)});
}

async function checkPipelinedOrder(client) {
  const update = 'UPDATE market.items SET owner = ? WHERE id = 0';
  await Promise.all([client.execute(update, ['first'], PREPARED), client.execute(update, ['second'])]);

  const {owner} = (await client.execute('SELECT owner FROM market.items WHERE id = 0')).first();
  assert.equal(owner, 'second', `the owner after the pipelined writes is ${owner}`);
}

/** Each row gets a plain write, a condition on it, and a plain write, in all forms and without awaiting any. */
async function checkPipelinedConditions(client) {
  const assign = 'UPDATE market.items SET owner = ? WHERE id = ?';
  const reassign = "UPDATE market.items SET owner = 'second' WHERE id = ? IF owner = 'first'";
  const forms = [
    (query, params) => client.execute(query, params, PREPARED),
    (query, params) => client.execute(params.reduce((text, value) => text.replace('?', formatLiteral(value)), query)),
    (query, params) => client.batch([{query, params}], PREPARED),
    (query, params) => promisify(client.execute)(`${query} /* ${params.at(-1)} */`, params, PREPARED),
  ];
  const ids = Array.from({length: forms.length ** 3}, (_, index) => 1000 + index);
  const getForm = (id, position) => forms[Math.floor(id / forms.length ** position) % forms.length];
  const results = await Promise.all(
    ids.flatMap((id) => [
      getForm(id, 0)(assign, ['first', id]),
      getForm(id, 1)(reassign, [id]),
      getForm(id, 2)(assign, ['third', id]),
      getForm(id, 0)(assign, ['fourth', id]),
    ]),
  );

  assert.equal(results.filter((result) => !result.wasApplied()).length, 0, 'conditions that were false');
  const {rows} = await client.execute('SELECT owner FROM market.items WHERE id IN ?', [ids], PREPARED);
  assert.deepEqual(new Set(rows.map((row) => row.owner)), new Set(['fourth']));
}

function formatLiteral(value) {
  return typeof value === 'string' ? `'${value}'` : value;
}

function createClient(password) {
  return new Client({
    contactPoints: [address],
    localDataCenter: 'datacenter1',
    authProvider: new auth.PlainTextAuthProvider('admin', password),
    sslOptions: {ca: readFileSync(`${clusterDirectory}/ca.crt`), rejectUnauthorized: true},
  });
}

async function runChecks() {
  const checks = {
    login: [checkLogin],
    statements: [createSchema, checkMetadata, checkErrors, checkValues, checkConditionalBatch, checkViewPaging],
    pipelined_order: [createSchema, checkPipelinedOrder],
    wrapper: [wrapClient],
    pipelined_conditions: [checkPipelinedOrder, checkPipelinedConditions],
    node_down: [checkWithoutContactPoint],
    node_restarted: [checkRestartedContactPoint],
  };
  const client = createClient(readFileSync(`${clusterDirectory}/admin-password`, 'utf8').trim());
  try {
    for await (const name of createInterface({input: process.stdin})) {
      for (const check of checks[name]) {
        await check(client);
      }
      console.log(`${name} passed`);
    }
  } finally {
    await client.shutdown();
  }
}

runChecks().catch((error) => {
  console.error(error);
  process.exit(1);
});
