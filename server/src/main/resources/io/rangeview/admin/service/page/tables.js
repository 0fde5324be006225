// The tables of views and partitions.

import {createElement, createTable, getElement, replaceContent, setText} from './dom.js';
import {formatBytes, formatConstant, formatCount, formatMillis, formatRate} from './format.js';

const COLOUR_CLASSES_BY_STATE = {
  READY: 'fresh',
  DEGRADED: 'stale',
  BUILDING: 'building',
  UNAVAILABLE: 'down',
  RUNNING: 'building',
  PAUSED: 'stale',
  DONE: 'fresh',
  FAILED: 'down',
};

export function renderViews(dashboard, selectedName, selectView) {
  const createButton = (view) => {
    const button = createElement('button', 'link', view.name);
    button.dataset.key = view.name;
    button.ariaPressed = view.name === selectedName;
    button.addEventListener('click', () => selectView(view.name));
    return button;
  };
  const availableCount = dashboard.views.filter((view) => ['READY', 'DEGRADED'].includes(view.state)).length;
  setText('view-count', dashboard.views.length === 0 ? '' : `${availableCount} of ${dashboard.views.length} available`);
  replaceContent(
    getElement('views'),
    createTable(
      [
        {
          title: 'Name',
          className: 'wrapped',
          getContent: (view) =>
            createElement('span', '', createButton(view), createElement('span', 'muted', view.index ? ' index' : '')),
        },
        {title: 'State', getContent: (view) => createBadge(view.state)},
        {
          title: 'Fresh replicas',
          className: 'number',
          getContent: (view) => `${formatCount(view.fresh_replica_count)} of ${formatCount(view.replica_count)}`,
        },
        {title: 'Lag p50', className: 'number', getContent: (view) => formatLag(view.measured_lag?.p50_millis)},
        {title: 'Lag p99', className: 'number', getContent: (view) => formatLag(view.measured_lag?.p99_millis)},
        {
          title: 'Lag bound',
          className: 'number',
          getContent: (view) => (view.complete_replica_count === 0 ? '–' : formatMillis(view.max_lag_millis)),
        },
      ],
      dashboard.views,
      'No views.',
    ),
  );
}

function formatLag(lagMillis) {
  return lagMillis === undefined ? '–' : formatMillis(lagMillis);
}

export function renderPartitions({partitions}) {
  const partitionColumn = {
    title: 'Partition',
    className: 'wrapped',
    getContent: ({key, table}) =>
      createElement('div', '', createElement('code', '', key), createElement('div', 'muted', table)),
  };
  replaceContent(
    getElement('busiest'),
    createTable(
      [
        partitionColumn,
        {title: 'Access', getContent: (partition) => formatConstant(partition.access)},
        {title: 'Per second', className: 'number', getContent: (partition) => formatRate(partition.rate_per_second)},
      ],
      partitions.busiest,
      'No partition stands out.',
    ),
  );
  replaceContent(
    getElement('largest'),
    createTable(
      [
        partitionColumn,
        {title: 'Rows', className: 'number', getContent: (partition) => formatCount(partition.row_count)},
        {title: 'Size', className: 'number', getContent: (partition) => formatBytes(partition.byte_count)},
      ],
      partitions.largest,
      'Not measured yet. "rangeview repair --dry-run" measures them.',
    ),
  );
}

export function createBadge(state) {
  return createElement('span', `badge ${getColourClass(state)}`, formatConstant(state));
}

export function getColourClass(state) {
  return COLOUR_CLASSES_BY_STATE[state] ?? 'neutral';
}
