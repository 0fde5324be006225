// How to connect, create a view and write rows, for a new cluster.

import {createElement, getElement, replaceContent} from './dom.js';
import {createBadge} from './tables.js';

const TABLE_EXAMPLE = `CREATE KEYSPACE freight WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3};
CREATE TABLE freight.shipments (id bigint PRIMARY KEY, driver text);`;
const VIEW_EXAMPLE = `CREATE MATERIALIZED VIEW freight.by_driver AS SELECT * FROM freight.shipments
  WHERE driver IS NOT NULL AND id IS NOT NULL PRIMARY KEY (driver, id);`;
const ROW_EXAMPLE = `INSERT INTO freight.shipments (id, driver) VALUES (1, 'd7');
SELECT * FROM freight.by_driver WHERE driver = 'd7';`;

export function renderFirstSteps(dashboard) {
  const section = getElement('first-steps');
  const node = dashboard.nodes.find((candidate) => candidate.summary.live);
  section.hidden =
    !dashboard.is_new || !['HEALTHY', 'MAINTENANCE'].includes(dashboard.availability.level) || node === undefined;
  if (section.hidden) {
    return;
  }
  const usesTls = location.protocol === 'https:';
  const login = usesTls ? ' --cluster-directory DIRECTORY' : '';
  const security = usesTls ? ', with TLS and a login. DIRECTORY is the one that "rangeview init" wrote' : '';
  const hasTables = dashboard.table_count > 0;
  replaceContent(
    section,
    createElement('h2', '', 'First steps'),
    createElement(
      'p',
      '',
      `1. Open the shell, or connect a Cassandra driver to port ${node.cql_port} of ${node.host} in "${node.summary.site}"${security}.`,
    ),
    createElement('pre', '', `rangeview shell --host ${node.host} --port ${node.cql_port}${login}`),
    createElement(
      'p',
      '',
      hasTables ? '2. Create a view of a table, for example:' : '2. Create a table and a view of it.',
      ' ',
      dashboard.views.length > 0 ? createBadge('DONE') : '',
    ),
    createElement('pre', '', hasTables ? VIEW_EXAMPLE : `${TABLE_EXAMPLE}\n${VIEW_EXAMPLE}`),
    createElement('p', '', '3. Write rows, or load a file with "rangeview import".'),
    createElement('pre', '', ROW_EXAMPLE),
  );
}
