// The nodes by rack: a card for each in a small cluster, and a tile for each in a large one.

import {createElement, getElement, replaceContent, setText} from './dom.js';
import {formatBytes, formatConstant, formatPercentage, formatQuantity, formatRate} from './format.js';

export const DISK_WARNING_FRACTION = 0.8;
const MAX_CARD_COUNT = 12;
const NAME_ORDER = new Intl.Collator('en', {numeric: true});

export class NodePanel {
  #selectedAddress;
  #nodes = [];

  renderNodes(dashboard) {
    const hasSeveralSites = new Set(dashboard.nodes.map((node) => node.summary.site)).size > 1;
    const nodes = dashboard.nodes.map((node) => ({
      ...node.summary,
      rack: hasSeveralSites ? `${node.summary.site}/${node.summary.rack}` : node.summary.rack,
      rate: node.requests_per_second,
    }));
    nodes.sort(
      (first, second) =>
        NAME_ORDER.compare(first.rack, second.rack) || NAME_ORDER.compare(first.address, second.address),
    );
    this.#nodes = nodes;
    const versions = [
      ...Map.groupBy(
        nodes.filter((node) => node.live),
        (node) => node.version,
      ),
    ];
    setText(
      'node-versions',
      versions.map(([version, members]) => `${members.length} on version ${version}`).join(', '),
    );
    const isCompact = nodes.length > MAX_CARD_COUNT;
    const racks = [...Map.groupBy(nodes, (node) => node.rack)].map(([rack, members]) =>
      createElement(
        'div',
        '',
        createElement('h3', '', `${rack} · ${members.filter((node) => node.live).length} of ${members.length} up`),
        isCompact
          ? createElement('div', 'tiles', ...members.map((node) => this.#createTile(node)))
          : createElement('div', '', ...members.map((node) => createCard(node, versions.length > 1))),
      ),
    );
    replaceContent(getElement('racks'), ...racks);
    getElement('node-detail').hidden = !isCompact;
    this.#selectNode(this.#selectedAddress);
  }

  #createTile(node) {
    const tile = createElement('button', `tile ${getColourClass(node)}`);
    tile.dataset.key = node.address;
    tile.ariaLabel = `${node.address} ${describeState(node)}`;
    tile.addEventListener('pointerenter', () => this.#selectNode(node.address));
    tile.addEventListener('focus', () => this.#selectNode(node.address));
    return tile;
  }

  #selectNode(address) {
    this.#selectedAddress = address;
    const node = this.#nodes.find((candidate) => candidate.address === address);
    replaceContent(
      getElement('node-detail'),
      node === undefined
        ? 'Point at or tap a node for its load, disk space and version.'
        : [node.address, describeState(node), ...listDetails(node, true)].join(' · '),
    );
  }
}

/** Returns 0 if the size of the volume is unknown. */
export function computeDiskUsedFraction(node) {
  return node.total_disk_bytes === 0 ? 0 : 1 - node.free_disk_bytes / node.total_disk_bytes;
}

function createCard(node, showsVersion) {
  return createElement(
    'div',
    `node ${getColourClass(node)}`,
    createElement('div', '', createElement('b', '', node.address), createElement('span', '', describeState(node))),
    ...listDetails(node, showsVersion).map((detail) => createElement('div', 'muted', detail)),
  );
}

function describeState(node) {
  if (!node.live) {
    return 'down';
  }
  return node.state === 'ACTIVE' ? `${formatRate(node.rate)} req/s` : formatConstant(node.state);
}

function listDetails(node, showsVersion) {
  const replicas = formatQuantity(node.replica_count, 'replica');
  if (!node.live) {
    return [replicas, 'no answer'];
  }
  const usedFraction = computeDiskUsedFraction(node);
  return [
    `${replicas}, leads ${node.leader_count}${node.metadata_leader ? ' and metadata' : ''}`,
    `${formatBytes(node.disk_bytes)} used, ${formatBytes(node.free_disk_bytes)} free`,
    ...(usedFraction >= DISK_WARNING_FRACTION ? [`volume ${formatPercentage(usedFraction)} full`] : []),
    ...(node.migration === null ? [] : [describeMigration(node.migration)]),
    ...(showsVersion ? [`version ${node.version}`] : []),
  ];
}

function describeMigration({
  is_waiting_for_space: isWaiting,
  moved_range_count: movedCount,
  shared_range_count: sharedCount,
}) {
  return `${movedCount} of ${movedCount + sharedCount} ranges migrated${isWaiting ? ', waits for disk space' : ''}`;
}

function getColourClass(node) {
  if (!node.live) {
    return 'down';
  }
  return node.state === 'ACTIVE' ? 'fresh' : 'stale';
}
