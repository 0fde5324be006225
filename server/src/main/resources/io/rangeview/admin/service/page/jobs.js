// The table of jobs.

import {createElement, createTable, getElement, replaceContent} from './dom.js';
import {formatConstant, formatCount, formatDuration, formatQuantity} from './format.js';
import {createBadge, getColourClass} from './tables.js';

export function renderJobs(dashboard) {
  const hasFullRepair = dashboard.jobs.some(({status}) => status.full_repair && status.state === 'DONE');
  getElement('jobs-note').textContent = hasFullRepair ? '' : 'no full repair has completed';
  replaceContent(
    getElement('jobs'),
    createTable(
      [
        {title: 'Job', className: 'wrapped', getContent: ({status}) => describeJob(status)},
        {title: 'Covers', className: 'wrapped', getContent: ({status}) => describeScope(status, dashboard.range_count)},
        {title: 'State', getContent: ({status}) => createBadge(status.state)},
        {title: 'Result', className: 'wrapped', getContent: createResult},
        {title: 'Time', className: 'number', getContent: (job) => describeTime(job, dashboard.time_millis)},
      ],
      dashboard.jobs,
      'No jobs.',
    ),
  );
}

function describeJob(status) {
  const kind = status.dry_run ? 'dry run' : formatConstant(status.kind);
  return `${status.automatic ? 'automatic ' : ''}${kind} ${status.id}`;
}

function describeScope(status, clusterRangeCount) {
  const viewName = createElement('bdi', '', status.view ?? 'all views');
  return createElement('span', '', viewName, `, ${describeRanges(status, clusterRangeCount)}`);
}

function describeRanges({first_range: first, last_range: last, range_count: count}, clusterRangeCount) {
  if (count === clusterRangeCount) {
    return 'all ranges';
  }
  if (count === 1) {
    return `only range ${first}`;
  }
  return count === last - first + 1 ? `only ranges ${first}-${last}` : `only ${formatCount(count)} ranges`;
}

function createResult({status, completed_fraction: completedFraction}) {
  if (status.failure !== null) {
    return status.failure;
  }
  if (status.state === 'DONE' && status.kind === 'REPAIR') {
    return createRepairResult(status);
  }
  const percentage = `${Math.floor(100 * completedFraction)}%`;
  const fill = createElement('span', '');
  fill.style.width = percentage;
  return createElement('span', '', createElement('span', `bar ${getColourClass(status.state)}`, fill), percentage);
}

/** The counts of a dry run include drift that the cluster has fixed by itself. */
function createRepairResult(status) {
  const baseRangeCount = status.drifted_base_ranges.length;
  if (baseRangeCount + status.drifted_segments === 0) {
    return 'no drift';
  }
  const extent = `${formatQuantity(baseRangeCount, 'range')}, ${formatQuantity(status.drifted_segments, 'segment')}`;
  return status.dry_run
    ? createElement('span', '', createElement('span', 'badge down', 'found drift'), ` in ${extent}; run a repair`)
    : createElement(
        'span',
        '',
        createElement('span', 'badge stale', 'fixed drift'),
        ` in ${extent}; rebuilt ${formatQuantity(status.rebuilt_rows, 'row')}`,
      );
}

function describeTime({status, remaining_millis: remainingMillis}, nowMillis) {
  if (status.end_time_millis !== 0) {
    return `${formatDuration(Math.max(0, nowMillis - status.end_time_millis))} ago`;
  }
  return remainingMillis === null ? '–' : `${formatDuration(remainingMillis)} left`;
}
