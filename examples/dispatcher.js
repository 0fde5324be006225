// Moves one driver's shipments to another, and prints the second driver's list. See README.md.
'use strict';

const {Client, types} = require('cassandra-driver');
const {wrapClient} = require('../client/node/rangeview');

const SELECT = 'SELECT id, depot FROM shipments_by_driver WHERE driver = ?';
const REASSIGN = 'UPDATE shipments SET driver = ? WHERE id = ? IF driver = ?';

async function moveShipments(client, oldDriver, newDriver) {
  // A plain view read may be seconds old. The condition skips a shipment that has moved meanwhile.
  for await (const {id} of await client.execute(SELECT, [oldDriver], {prepare: true})) {
    const result = await client.execute(REASSIGN, [newDriver, id, oldDriver], {prepare: true});
    console.log(`shipment ${id} ${result.wasApplied() ? 'moved' : 'skipped'}`);
  }

  // A SERIAL view read includes every acknowledged write.
  const options = {prepare: true, consistency: types.consistencies.serial};
  for await (const {id, depot} of await client.execute(SELECT, [newDriver], options)) {
    console.log(`${newDriver}: shipment ${id} from ${depot}`);
  }
}

const [oldDriver, newDriver, address = '127.0.0.1'] = process.argv.slice(2);
if (newDriver === undefined) {
  console.error('usage: dispatcher.js OLD_DRIVER NEW_DRIVER [ADDRESS]');
  process.exit(1);
}
const client = wrapClient(new Client({contactPoints: [address], localDataCenter: 'datacenter1', keyspace: 'dispatch'}));
moveShipments(client, oldDriver, newDriver).finally(() => client.shutdown());
