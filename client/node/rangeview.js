// Makes the writes of a client of the Node driver take effect in the order of their calls. See docs/drivers.md.
// Copy this file into the application, and call wrapClient once for each client.
'use strict';

const {randomBytes} = require('node:crypto');

const ORDER_KEY = 'rangeview-order';
const LITERAL_OR_COMMENT = /'[^']*'|"[^"]*"|\$\$.*?\$\$|(?:--|\/\/)[^\n]*|\/\*.*?\*\//gs;
const WRITE = /^\s*(INSERT|UPDATE|DELETE|BEGIN|TRUNCATE)\b/i;
const BARRIER = /\bIF\b|^\s*TRUNCATE\b/i;
const SEVERAL_PARTITIONS = /\b(IN|BATCH)\b/i;

/**
 * Timestamps order the plain writes, which are sent at once. A barrier, which is a conditional write or a TRUNCATE, waits
 * for the earlier writes to its partition, and the later ones wait for it. The partition null overlaps all others. A
 * barrier replaces the writes that it waits for in the maps of its partition.
 */
class WriteScheduler {
  #barriers = new Map();
  #plainWrites = new Map();

  submitWrite(partition, isBarrier, sendWrite) {
    const predecessors = [];
    for (const writes of isBarrier ? [this.#barriers, this.#plainWrites] : [this.#barriers]) {
      for (const key of partition === null ? [...writes.keys()] : [null, partition]) {
        for (const predecessor of writes.get(key) ?? []) {
          predecessors.push(predecessor);
        }
        if (isBarrier && (partition === null || key === partition)) {
          writes.delete(key);
        }
      }
    }
    const result = predecessors.length === 0 ? sendWrite() : Promise.allSettled(predecessors).then(sendWrite);
    const writes = isBarrier ? this.#barriers : this.#plainWrites;
    writes.set(partition, (writes.get(partition) ?? new Set()).add(result));
    return result.finally(() => {
      if (writes.get(partition)?.delete(result) && writes.get(partition).size === 0) {
        writes.delete(partition);
      }
    });
  }
}

/** Returns the encoded partition key of a statement that has been prepared and has one marker for each key column, or null. */
function findPartition(client, query, parameters, options) {
  if (!(options?.prepare ?? client.options.queryOptions.prepare) || !client.connected) {
    return null;
  }
  try {
    const {meta} = client.metadata.getPreparedInfo(client.keyspace, query);
    const values = meta.partitionKeys.map((index) => {
      const {name, type} = meta.columns[index];
      return client
        ._getEncoder()
        .encode(parameters[Array.isArray(parameters) ? index : name], type)
        .toString('hex');
    });
    return values.join(':') || null;
  } catch {
    // The driver reports an invalid parameter itself.
    return null;
  }
}

/** Changes the methods execute and batch of `client`, and returns it. That also covers its Mapper and executeConcurrent. */
function wrapClient(client) {
  const execute = client.execute.bind(client);
  const batch = client.batch.bind(client);
  const writerId = randomBytes(8);
  const scheduler = new WriteScheduler();

  function submitWrite(partition, isBarrier, options, sendRequest) {
    const generator = client.options.policies.timestampGeneration;
    const timestamp = options?.timestamp ?? generator?.next(client) ?? undefined;
    // Another timestamp may repeat a value, so only the writer's id is declared with it.
    const isMonotonic = options?.timestamp == null && generator?.constructor.name === 'MonotonicTimestampGenerator';
    const callNanos = process.hrtime.bigint();
    return scheduler.submitWrite(partition, isBarrier, () => {
      const declaration = Buffer.concat([writerId], isMonotonic ? 24 : 8);
      if (isMonotonic) {
        declaration.writeBigInt64BE(BigInt(timestamp.toString()), 8);
        declaration.writeBigInt64BE((process.hrtime.bigint() - callNanos) / 1000n, 16);
      }
      const customPayload = options?.customPayload ?? client.options.queryOptions.customPayload;
      return sendRequest({...options, timestamp, customPayload: {...customPayload, [ORDER_KEY]: declaration}});
    });
  }

  client.execute = acceptCallback((query, parameters, options) => {
    const text = removeLiterals(query);
    if (!WRITE.test(text)) {
      return execute(query, parameters, options);
    }
    const partition = SEVERAL_PARTITIONS.test(text) ? null : findPartition(client, query, parameters, options);
    return submitWrite(partition, BARRIER.test(text), options, (newOptions) => execute(query, parameters, newOptions));
  });
  client.batch = acceptCallback((queries, options) => {
    const isBarrier =
      Array.isArray(queries) && queries.some((item) => BARRIER.test(removeLiterals(item?.query ?? item)));
    return submitWrite(null, isBarrier, options, (newOptions) => batch(queries, newOptions));
  });
  return client;
}

function removeLiterals(query) {
  return String(query).replace(LITERAL_OR_COMMENT, ' ');
}

/** Lets `method`, which returns a promise, also take a callback as its last argument. */
function acceptCallback(method) {
  return (...values) => {
    if (typeof values.at(-1) !== 'function') {
      return method(...values);
    }
    const callback = values.pop();
    method(...values).then(
      (result) => process.nextTick(callback, null, result),
      (error) => process.nextTick(callback, error),
    );
  };
}

module.exports = {wrapClient};
