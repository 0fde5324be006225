// The nodes by rack: a card for each in a small cluster, and a tile for each in a large one.

import {createElement, getElement, replaceContent} from './dom.js';
import {formatBytes, formatConstant, formatQuantity, formatRate} from './format.js';

const MAX_CARD_COUNT = 12;
const NAME_ORDER = new Intl.Collator('en', {numeric: true});

export class NodePanel {
  #selectedAddress;

  renderNodes(dashboard) {
    const nodes = dashboard.nodes.map((node) => ({...node.summary, rate: node.requests_per_second}));
    nodes.sort(
      (first, second) =>
        NAME_ORDER.compare(first.rack, second.rack) || NAME_ORDER.compare(first.address, second.address),
    );
    const isCompact = nodes.length > MAX_CARD_COUNT;
    const racks = [...Map.groupBy(nodes, (node) => node.rack)].map(([rack, members]) =>
      createElement(
        'div',
        '',
        createElement('h3', '', `${rack} · ${members.filter((node) => node.live).length} of ${members.length} up`),
        isCompact
          ? createElement('div', 'tiles', ...members.map((node) => this.#createTile(node)))
          : createElement('div', '', ...members.map(createCard)),
      ),
    );
    replaceContent(getElement('racks'), ...racks);
    getElement('node-detail').hidden = !isCompact;
    this.#selectNode(nodes.find((node) => node.address === this.#selectedAddress));
  }

  #createTile(node) {
    const tile = createElement('button', `tile ${getColourClass(node)}`);
    tile.dataset.key = node.address;
    tile.ariaLabel = `${node.address} ${describeState(node)}`;
    tile.addEventListener('pointerenter', () => this.#selectNode(node));
    tile.addEventListener('focus', () => this.#selectNode(node));
    return tile;
  }

  #selectNode(node) {
    this.#selectedAddress = node?.address;
    getElement('node-detail').textContent =
      node === undefined
        ? 'Point at a node for its load and disk space.'
        : [node.address, describeState(node), ...listDetails(node)].join(' · ');
  }
}

function createCard(node) {
  return createElement(
    'div',
    `node ${getColourClass(node)}`,
    createElement('div', '', createElement('b', '', node.address), createElement('span', '', describeState(node))),
    ...listDetails(node).map((detail) => createElement('div', 'muted', detail)),
  );
}

function describeState(node) {
  if (!node.live) {
    return 'down';
  }
  return node.state === 'ACTIVE' ? `${formatRate(node.rate)} req/s` : formatConstant(node.state);
}

function listDetails(node) {
  const replicas = formatQuantity(node.replica_count, 'replica');
  if (!node.live) {
    return [replicas, 'no answer'];
  }
  return [
    `${replicas}, leads ${node.leader_count}${node.metadata_leader ? ' and metadata' : ''}`,
    `${formatBytes(node.disk_bytes)} used, ${formatBytes(node.free_disk_bytes)} free`,
  ];
}

function getColourClass(node) {
  if (!node.live) {
    return 'down';
  }
  return node.state === 'ACTIVE' ? 'fresh' : 'stale';
}
