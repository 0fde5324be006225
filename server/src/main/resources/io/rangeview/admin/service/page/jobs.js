// The table of jobs.

import {createElement, createTable, getElement, replaceContent, setText} from './dom.js';
import {
  formatAge,
  formatBytes,
  formatConstant,
  formatCount,
  formatDuration,
  formatNames,
  formatPercentage,
  formatQuantity,
  formatTime,
} from './format.js';
import {createBadge, getColourClass} from './tables.js';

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
      {title: 'Result', className: 'wrapped', getContent: (job) => createResult(job, dashboard)},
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
    return createElement('bdi', '', status.backup ? `${status.backup} in ${status.location}` : status.location);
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

function createResult(job, {jobs, backup}) {
  const {status} = job;
  if (status.failure !== null) {
    return status.failure;
  }
  if (status.state === 'DONE') {
    return status.kind === 'REPAIR' ? createRepairResult(status, jobs) : describeWork(status);
  }
  if (status.kind === 'ARCHIVE') {
    const problem = backup?.archive?.job_id === status.id ? backup.archive.problem : null;
    return `archived ${formatBytes(status.scanned_bytes)}${problem === null ? '' : `; ${problem}`}`;
  }
  if (status.state === 'CANCELLED') {
    return '–';
  }
  const percentage = formatPercentage(job.completed_fraction);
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
  return status.location === null
    ? `wrote ${rows}, summed over the replicas`
    : `copied ${rows}, ${formatBytes(status.scanned_bytes)}`;
}

function describeWait({status, awaited_nodes: awaitedNodes}) {
  if (awaitedNodes.length > 0) {
    return `, waits for ${formatNames(awaitedNodes)} (down)`;
  }
  return status.state === 'QUEUED' ? ', waits for an earlier job' : '';
}

/** The counts of a dry run include drift that the cluster has fixed by itself. */
function createRepairResult(status, jobs) {
  const extent = [
    [status.drifted_base_ranges.length, 'range'],
    [status.drifted_segments, 'segment'],
  ]
    .filter(([count]) => count > 0)
    .map(([count, noun]) => formatQuantity(count, noun))
    .join(', ');
  if (extent === '') {
    return 'no drift';
  }
  const createOutcome = (colourClass, label, consequence) =>
    createElement('span', '', createElement('span', `badge ${colourClass}`, label), ` in ${extent}; ${consequence}`);
  if (!status.dry_run) {
    return createOutcome('stale', 'fixed drift', `rebuilt ${formatQuantity(status.rebuilt_rows, 'row')}`);
  }
  const repair = jobs.findLast((job) => coversDryRun(job.status, status));
  return repair === undefined
    ? createOutcome('down', 'found drift', 'run a repair')
    : createOutcome('neutral', 'found drift', `fixed by repair ${repair.status.id}`);
}

function coversDryRun(job, dryRun) {
  return (
    job.kind === 'REPAIR' &&
    job.state === 'DONE' &&
    !job.dry_run &&
    job.id > dryRun.id &&
    [null, dryRun.view].includes(job.view) &&
    job.first_range <= dryRun.first_range &&
    job.last_range >= dryRun.last_range
  );
}

function describeEnd({status, remaining_millis: remainingMillis, awaited_nodes: awaitedNodes}, nowMillis) {
  if (status.end_time_millis !== 0) {
    return `${formatTime(status.end_time_millis)}, ${formatAge(nowMillis - status.end_time_millis)}`;
  }
  return remainingMillis === null || awaitedNodes.length > 0 ? '–' : `in about ${formatDuration(remainingMillis)}`;
}
