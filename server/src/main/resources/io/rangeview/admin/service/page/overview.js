// The row of cards with the layout, the disk space, the backups and the release.

import {createElement, getElement, replaceContent} from './dom.js';
import {formatAge, formatBytes, formatCount, formatDuration, formatPercentage, formatQuantity} from './format.js';
import {computeDiskUsedFraction, DISK_WARNING_FRACTION} from './nodes.js';

const MAX_ARCHIVE_LAG_MILLIS = 60_000;

const HEADLINES_BY_UPGRADE_STATE = {
  UPGRADING: 'Upgrading',
  READY_TO_FINALIZE: 'Ready to finalize',
  FINALIZING: 'Finalizing',
};

export function renderOverview(dashboard) {
  const liveNodes = dashboard.nodes.map((node) => node.summary).filter((node) => node.live);
  const container = getElement('overview');
  container.hidden = dashboard.range_count === 0 || liveNodes.length === 0;
  if (!container.hidden) {
    replaceContent(
      container,
      createLayoutCard(dashboard.replication),
      createDiskCard(liveNodes),
      dashboard.backup.standby ? createStandbyCard(dashboard.backup.standby) : createBackupCard(dashboard.backup),
      createReleaseCard(dashboard.upgrade, liveNodes),
    );
  }
}

/** `details` may contain false for a line that does not apply. */
function createCard(title, colourClass, headline, details) {
  return createElement(
    'section',
    `card ${colourClass}`,
    createElement('h2', '', title),
    createElement('strong', '', headline),
    ...details.filter(Boolean).map((detail) => createElement('div', 'muted', detail)),
  );
}

function createLayoutCard(replication) {
  const {
    tolerated_failure_count: toleratedCount,
    witness_count: witnessCount,
    unfinished_range_count: unfinishedCount,
  } = replication;
  const witnesses = witnessCount === 0 ? '' : ` and ${witnessCount} witnesses`;
  return createCard(
    'Tolerated failures',
    toleratedCount === 0 ? 'stale' : 'fresh',
    toleratedCount === 0 ? 'No further node' : formatQuantity(toleratedCount, 'more node'),
    [
      `${formatQuantity(replication.replica_count, 'replica')}${witnesses} for each range`,
      unfinishedCount > 0 && `Not yet in ${formatQuantity(unfinishedCount, 'range')}`,
    ],
  );
}

function createDiskCard(nodes) {
  const fullestNode = nodes.reduce((fullest, node) =>
    computeDiskUsedFraction(node) > computeDiskUsedFraction(fullest) ? node : fullest,
  );
  const usedFraction = computeDiskUsedFraction(fullestNode);
  const storedBytes = nodes.reduce((sum, node) => sum + node.disk_bytes, 0);
  return createCard(
    'Disk',
    usedFraction >= DISK_WARNING_FRACTION ? 'stale' : 'fresh',
    `${formatBytes(storedBytes)} stored`,
    [usedFraction > 0 && `Fullest volume: ${formatPercentage(usedFraction)}, on ${fullestNode.address}`],
  );
}

function createBackupCard({
  last_backup_end_time_millis: endTimeMillis,
  last_backup_age_millis: ageMillis,
  archive,
  failures,
}) {
  const isArchiveBehind = archive !== null && (archive.problem !== null || archive.lag_millis > MAX_ARCHIVE_LAG_MILLIS);
  const colourClass = endTimeMillis === 0 || isArchiveBehind ? 'stale' : 'fresh';
  return createCard(
    'Last complete backup',
    failures.length > 0 ? 'down' : colourClass,
    endTimeMillis === 0 ? 'Never' : formatAge(ageMillis),
    [
      failures.length > 0 && `${formatCount(failures.length)} failed${endTimeMillis === 0 ? '' : ' since'}`,
      archive === null ? 'No continuous backup' : `Archive lag: ${formatDuration(archive.lag_millis)}`,
    ],
  );
}

function createStandbyCard({state, lag_seconds: lagSeconds, max_lag_seconds: maxLagSeconds, problem}) {
  if (state === 'FENCED') {
    return createCard('Writes', 'stale', 'Fenced', ['Refused until a lift']);
  }
  const colourClass = problem !== null || state === 'RELOADING' || lagSeconds >= maxLagSeconds ? 'stale' : 'fresh';
  return createCard('Standby lag', colourClass, formatDuration(lagSeconds * 1000), [
    (state === 'SEEDING' || state === 'RELOADING') && 'Loading a backup',
    problem,
  ]);
}

function createReleaseCard(upgrade, nodes) {
  const {state, active_feature_version: activeVersion, target_feature_version: targetVersion} = upgrade;
  const releases = [...new Set(nodes.map((node) => node.version.split('+')[0]))].sort().join(', ');

  return state === 'FINALIZED'
    ? createCard('Release', 'fresh', releases, [`Feature version ${activeVersion}`])
    : createCard('Release', 'building', HEADLINES_BY_UPGRADE_STATE[state], [
        `Feature version ${activeVersion} is active`,
        `${upgrade.upgraded_node_count} of ${formatQuantity(nodes.length, 'live node')} can run ${targetVersion}`,
      ]);
}
