// The banner that says whether requests succeed. Availability.java and MissingNode.java define the data.

import {createElement, getElement, replaceContent, setText} from './dom.js';
import {formatDuration, formatNames, formatQuantity, formatTime} from './format.js';

const COLOUR_CLASSES_BY_LEVEL = {HEALTHY: 'fresh', MAINTENANCE: 'building', DEGRADED: 'stale', OUTAGE: 'down'};
const MAX_NODE_NOTICES = 5;
const MAX_NODE_LINKS = 6;
const MAX_PROBLEM_NOTICES = 3;
const OTHER_NODES_LABEL = 'This page on other nodes:';

export function renderAvailability(dashboard) {
  const {level, headline, effect, next_step: nextStep} = dashboard.availability;
  renderBanner(dashboard, COLOUR_CLASSES_BY_LEVEL[level] ?? 'neutral', headline, effect);
  setText('next-step', nextStep ?? '');
  const nodes = level === 'OUTAGE' ? dashboard.nodes : [];
  renderNodeLinks(
    'other-nodes',
    OTHER_NODES_LABEL,
    nodes.filter((node) => node.summary.live),
  );
  renderNodeLinks(
    'down-nodes',
    'If only this node is cut off, the others still serve this page:',
    nodes.filter((node) => !node.summary.live),
  );
  renderDetails(listNotices(dashboard), dashboard.problems);
}

/** `dashboard` is the last one that arrived, or undefined. */
export function renderConnectionFailure(dashboard, cause) {
  const age = dashboard === undefined ? '' : ` The figures below are from ${formatTime(dashboard.time_millis)}.`;
  renderBanner(
    dashboard,
    'neutral',
    'No current status',
    `Node ${location.host} ${cause}. The rest of the cluster may be working.${age}`,
  );
  setText('next-step', '');
  renderNodeLinks('other-nodes', OTHER_NODES_LABEL, dashboard?.nodes ?? []);
  renderDetails([], []);
}

function renderBanner(dashboard, colourClass, headline, effect) {
  document.title = `${headline} · ${dashboard?.cluster_name ?? 'Rangeview'}`;
  getElement('banner').className = colourClass;
  setText('headline', headline);
  setText('effect', effect);
}

function renderDetails(notices, problems) {
  const createItems = (sentences) => sentences.map((sentence) => createElement('li', '', sentence));
  replaceContent(getElement('notices'), ...createItems(notices));
  getElement('notices').hidden = notices.length === 0;
  replaceContent(getElement('problems'), ...createItems(problems));
  getElement('problem-details').hidden = problems.length === 0;
}

/** Takes nodes from every rack, live ones first, so that some links survive the failure of one. */
function renderNodeLinks(elementId, label, nodes) {
  const otherNodes = nodes.filter((node) => formatAdminHost(node) !== location.host);
  otherNodes.sort((first, second) => second.summary.live - first.summary.live);
  const racks = [...Map.groupBy(otherNodes, (node) => node.summary.rack).values()];
  const links = racks
    .flatMap((members) => members.slice(0, Math.ceil(MAX_NODE_LINKS / racks.length)))
    .slice(0, MAX_NODE_LINKS)
    .map(createNodeLink);
  replaceContent(getElement(elementId), label, ...links);
  getElement(elementId).hidden = links.length === 0;
}

function createNodeLink(node) {
  const link = createElement('a', '', node.summary.address);
  link.href = `${location.protocol}//${formatAdminHost(node)}/`;
  return link;
}

function formatAdminHost({host, summary}) {
  return `${host.includes(':') ? `[${host}]` : host}:${summary.admin_port}`;
}

function listNotices(dashboard) {
  const {availability, moving_range_count: movingRangeCount, hints, problems} = dashboard;
  // In an outage, what will happen to a node's replicas would distract from the next step.
  const missingNodes =
    availability.level === 'OUTAGE' && availability.next_step !== null ? [] : dashboard.missing_nodes;
  const lacksCause =
    ['DEGRADED', 'OUTAGE'].includes(availability.level) && dashboard.nodes.every((node) => node.summary.live);
  const causes = lacksCause ? problems.slice(0, MAX_PROBLEM_NOTICES) : [];
  const notices = missingNodes.slice(0, MAX_NODE_NOTICES).map(describeMissingNode);
  const otherAddresses = missingNodes.slice(MAX_NODE_NOTICES).map((node) => node.address);
  if (otherAddresses.length > 0) {
    notices.push(`Also down or lost: ${formatNames(otherAddresses)}.`);
  }
  if (movingRangeCount > 0) {
    notices.push(`Replicas of ${formatQuantity(movingRangeCount, 'range')} are being copied to other nodes.`);
  }
  return [...notices, ...[...causes, ...hints].map((text) => `${text[0].toUpperCase()}${text.slice(1)}.`)];
}

function describeMissingNode(node) {
  if (node.replacement === 'LOST') {
    return `Node ${node.address} was lost, and removed ${formatDuration(node.elapsed_millis)} ago. Its replicas are on the other nodes.`;
  }
  const duration = node.elapsed_millis === null ? '' : ` for ${formatDuration(node.elapsed_millis)}`;
  return `Node ${node.address} has not answered${duration}. ${describeReplacement(node)}`;
}

function describeReplacement({replacement, replica_count: replicaCount, remaining_millis: remainingMillis}) {
  const share = `Its share of ${formatQuantity(replicaCount, 'replica')}`;
  switch (replacement) {
    case 'SCHEDULED':
      return `${share} starts to move in ${formatDuration(remainingMillis)}, unless it returns.`;
    case 'MOVING':
      return `Its share is moving to the other nodes: ${formatQuantity(replicaCount, 'replica')} left.`;
    case 'NO_SPARE_NODE':
      return `${share} cannot move, because there is no spare node. Restart it, or add a node.`;
    case 'SUSPENDED':
      return `${share} does not move while so many nodes are down. Restart them.`;
    default:
      return `${share} does not move until the metadata group has a leader that finds it unreachable.`;
  }
}
