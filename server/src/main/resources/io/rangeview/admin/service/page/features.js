// The tables of sites, change streams and retained tables. Each appears only in a cluster that uses the feature.

import {createTable, getElement, replaceContent, setText} from './dom.js';
import {formatBytes, formatCount, formatDuration, formatTime} from './format.js';

const SITE_COLUMNS = [
  {
    title: 'Site',
    className: 'wrapped',
    getContent: (site) => (site.preferred ? `${site.name} (preferred)` : site.name),
  },
  {title: 'Nodes up', className: 'number', getContent: (site) => `${site.live_node_count} of ${site.node_count}`},
  {title: 'Leads', className: 'number', getContent: (site) => formatCount(site.leader_count)},
  {
    title: 'Its loss is',
    className: 'number',
    getContent: (site) => (site.loss_tolerated ? 'tolerated' : 'not tolerated'),
  },
];
const CHANGE_STREAM_COLUMNS = [
  {title: 'Table', className: 'wrapped', getContent: (stream) => stream.table},
  {title: 'Retention', className: 'number', getContent: (stream) => formatDuration(1000 * stream.retention_seconds)},
];
const RETAINED_TABLE_COLUMNS = [
  {title: 'Table', className: 'wrapped', getContent: (table) => table.name},
  {title: 'Removed by', getContent: (table) => table.cause.replace('_', ' ')},
  {title: 'At', className: 'number', getContent: (table) => formatTime(table.removal_time_millis)},
  {title: 'Disk', className: 'number', getContent: (table) => formatBytes(table.disk_bytes)},
];

export function renderFeatures(dashboard) {
  const retainedBytes = dashboard.retained_tables.reduce((sum, table) => sum + table.disk_bytes, 0);
  renderSection('sites', SITE_COLUMNS, dashboard.sites.length > 1 ? dashboard.sites : []);
  renderSection('change-streams', CHANGE_STREAM_COLUMNS, dashboard.change_streams);
  renderSection('retained-tables', RETAINED_TABLE_COLUMNS, dashboard.retained_tables.toReversed());
  setText('change-stream-size', `${formatBytes(dashboard.change_stream_bytes)} on the live nodes`);
  setText('retained-size', `${formatBytes(retainedBytes)} on the live nodes`);
  const container = getElement('features');
  container.hidden = [...container.children].every((section) => section.hidden);
}

function renderSection(elementId, columns, rows) {
  getElement(elementId).parentElement.hidden = rows.length === 0;
  replaceContent(getElement(elementId), createTable(columns, rows, ''));
}
