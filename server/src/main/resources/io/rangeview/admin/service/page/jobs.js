// The table of jobs.

import {createElement, createTable, getElement, replaceContent, setText} from './dom.js';
import {
  formatBytes,
  formatConstant,
  formatCount,
  formatDuration,
  formatNames,
  formatQuantity,
  formatTime,
} from './format.js';
import {createBadge, getColourClass} from './tables.js';

const MINUTE_MILLIS = 60_000;

export class JobPanel {
  #dashboard;
  #showsAllJobs = false;

  constructor() {
    getElement('job-toggle').addEventListener('click', () => {
      this.#showsAllJobs = !this.#showsAllJobs;
      getSelection().removeAllRanges();
      this.renderJobs(this.#dashboard);
    });
  }

  renderJobs(dashboard) {
    this.#dashboard = dashboard;
    const {jobs, range_count: rangeCount, time_millis: nowMillis} = dashboard;
    const featuredJobs = jobs.filter((job) => job.featured);
    const hasFullRepair = jobs.some(({status}) => status.full_repair && status.state === 'DONE');
    setText('jobs-note', hasFullRepair || dashboard.table_count === 0 ? '' : 'no full repair has completed');
    setText('job-toggle', this.#showsAllJobs ? 'Show fewer jobs' : `Show all ${jobs.length} jobs`);
    getElement('job-toggle').hidden = featuredJobs.length === jobs.length;
    const columns = [
      {title: 'Job', className: 'wrapped', getContent: ({status}) => describeJob(status)},
      {title: 'State', getContent: ({status}) => createBadge(status.state)},
      {title: 'Covers', className: 'wrapped', getContent: ({status}) => describeScope(status, rangeCount)},
      {title: 'Result', className: 'wrapped', getContent: createResult},
      {title: 'Submitted', className: 'number', getContent: ({status}) => formatTime(status.start_time_millis)},
      {title: 'End', className: 'number', getContent: (job) => describeEnd(job, nowMillis)},
    ];
    replaceContent(getElement('jobs'), createTable(columns, this.#showsAllJobs ? jobs : featuredJobs, 'No jobs.'));
  }
}

function describeJob(status) {
  const name = `${status.automatic ? 'automatic ' : ''}${formatConstant(status.kind)} ${status.id}`;
  return status.dry_run ? `${name} (dry run)` : name;
}

function describeScope(status, clusterRangeCount) {
  if (status.location !== null) {
    return createElement(
      'bdi',
      '',
      status.backup === null ? status.location : `${status.backup} in ${status.location}`,
    );
  }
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

function createResult(job) {
  const {status} = job;
  if (status.failure !== null) {
    return status.failure;
  }
  if (status.state === 'DONE') {
    return status.kind === 'REPAIR' ? createRepairResult(status) : describeWork(status);
  }
  const percentage = `${Math.floor(100 * job.completed_fraction)}%`;
  const fill = createElement('span', '');
  fill.style.width = percentage;
  const bar = createElement('span', `bar ${getColourClass(status.state)}`, fill);
  return createElement('span', '', bar, percentage + describeWait(job));
}

function describeWork(status) {
  if (status.dry_run) {
    return 'the backup is intact';
  }
  const rows = formatQuantity(status.rebuilt_rows, 'row');
  return status.location === null ? `wrote ${rows}` : `copied ${rows}, ${formatBytes(status.scanned_bytes)}`;
}

function describeWait({status, awaited_nodes: awaitedNodes}) {
  if (awaitedNodes.length > 0) {
    return `, waits for ${formatNames(awaitedNodes)} (down)`;
  }
  return status.state === 'QUEUED' ? ', waits for an earlier job' : '';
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

function describeEnd({status, remaining_millis: remainingMillis, awaited_nodes: awaitedNodes}, nowMillis) {
  if (status.end_time_millis !== 0) {
    const ageMinutes = Math.floor(Math.max(0, nowMillis - status.end_time_millis) / MINUTE_MILLIS);
    const age = ageMinutes === 0 ? 'just now' : `${formatDuration(ageMinutes * MINUTE_MILLIS)} ago`;
    return `${formatTime(status.end_time_millis)}, ${age}`;
  }
  return remainingMillis === null || awaitedNodes.length > 0 ? '–' : `in about ${formatDuration(remainingMillis)}`;
}
