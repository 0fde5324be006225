// The base-range by view-range grid of one view. SegmentGrid.java defines the data.

import {createLegendEntry, getElement, replaceContent, setText} from './dom.js';
import {formatConstant, formatCount} from './format.js';

/** The states other than fresh, in the order in which a cell stacks them. */
const STATES = ['DOWN', 'STALE', 'BUILDING', 'CATCHING_UP'];

/** One replica among thousands must still be visible. */
const MIN_BAND_FRACTION = 0.1;
const HINT = 'A cell shows the states of its replicas. Point at or tap one for the counts.';

export class GridPanel {
  #canvas = getElement('grid');
  #grid;
  #pointer;

  constructor() {
    for (const eventType of ['pointermove', 'click']) {
      this.#canvas.addEventListener(eventType, (event) => this.#setPointer({x: event.offsetX, y: event.offsetY}));
    }
    this.#canvas.addEventListener('pointerleave', () => this.#setPointer(undefined));
  }

  /** `viewName` is undefined if there is no view. */
  renderGrid(dashboard, viewName) {
    this.#grid = viewName === undefined ? undefined : dashboard.grids_by_view[viewName];
    const axisRanges = `0 to ${dashboard.range_count - 1}`;
    setText('grid-view', viewName ?? '');
    getElement('base-axis').textContent = `base range ${axisRanges}`;
    getElement('view-axis').textContent = `view range ${axisRanges}`;
    this.#canvas.parentElement.hidden = this.#grid === undefined;
    replaceContent(getElement('grid-legend'), ...this.#createLegend());
    this.#canvas.ariaLabel = `Segment replicas: ${getElement('grid-legend').textContent}`;
    this.#drawCells();
    this.#describePointedCell();
  }

  #setPointer(pointer) {
    this.#pointer = pointer;
    this.#describePointedCell();
  }

  #createLegend() {
    if (this.#grid === undefined) {
      return [];
    }
    const counts = STATES.map((state) => sumCounts(this.#grid.counts_by_state[state] ?? []));
    const totalCount = sumCounts(this.#grid.range_counts) * sumCounts(this.#grid.replica_counts);
    return [
      createLegendEntry('fresh', 'fresh', formatCount(totalCount - sumCounts(counts))),
      ...STATES.map((state, index) =>
        createLegendEntry(getColourName(state), formatConstant(state), formatCount(counts[index])),
      ),
    ];
  }

  #drawCells() {
    const canvas = this.#canvas;
    const size = this.#grid?.size ?? 0;
    canvas.width = Math.round(canvas.clientWidth * devicePixelRatio);
    canvas.height = Math.round(canvas.clientHeight * devicePixelRatio);
    const context = canvas.getContext('2d');
    const style = getComputedStyle(canvas);
    const colours = new Map(
      ['FRESH', ...STATES].map((state) => [state, style.getPropertyValue(`--${getColourName(state)}`)]),
    );
    const gap = Math.round((size > 32 ? 1 : 2) * devicePixelRatio);
    const getEdge = (index, length) => Math.round((index * (length + gap)) / size);
    for (let row = 0; row < size; row++) {
      const top = getEdge(size - 1 - row, canvas.height);
      const height = getEdge(size - row, canvas.height) - top - gap;
      for (let column = 0; column < size; column++) {
        const left = getEdge(column, canvas.width);
        const width = getEdge(column + 1, canvas.width) - left - gap;
        let y = top + height;
        for (const band of computeBands(this.#grid, row, column)) {
          const bandHeight = band.state === 'FRESH' ? y - top : Math.min(y - top, Math.ceil(band.fraction * height));
          y -= bandHeight;
          context.fillStyle = colours.get(band.state);
          context.globalAlpha = band.state === 'FRESH' ? 0.4 : 1;
          context.fillRect(left, y, width, bandHeight);
        }
      }
    }
  }

  #describePointedCell() {
    const grid = this.#grid;
    if (grid === undefined || grid.size === 0 || this.#pointer === undefined) {
      getElement('grid-detail').textContent = grid === undefined ? 'The cluster has no view.' : HINT;
      return;
    }
    const getIndex = (fraction) => Math.max(0, Math.min(grid.size - 1, Math.floor(fraction * grid.size)));
    const column = getIndex(this.#pointer.x / this.#canvas.clientWidth);
    const row = getIndex(1 - this.#pointer.y / this.#canvas.clientHeight);
    const counts = computeBands(grid, row, column).map(
      (band) => `${formatCount(band.count)} ${formatConstant(band.state)}`,
    );
    getElement('grid-detail').textContent =
      `Base ${formatRanges(grid, column)}, view ${formatRanges(grid, row)}: ${counts.join(', ')}`;
  }
}

/** Returns the states that occur in a cell, fresh last. */
function computeBands(grid, row, column) {
  const totalCount = grid.range_counts[column] * grid.replica_counts[row];
  const bands = STATES.map((state) => ({state, count: grid.counts_by_state[state]?.[row * grid.size + column] ?? 0}));
  bands.push({state: 'FRESH', count: totalCount - sumCounts(bands.map((band) => band.count))});
  return bands
    .filter((band) => band.count > 0)
    .map((band) => ({...band, fraction: Math.max(MIN_BAND_FRACTION, band.count / totalCount)}));
}

function formatRanges(grid, index) {
  const firstRange = sumCounts(grid.range_counts.slice(0, index));
  const rangeCount = grid.range_counts[index];
  return rangeCount === 1 ? `range ${firstRange}` : `ranges ${firstRange}-${firstRange + rangeCount - 1}`;
}

function getColourName(state) {
  return state.toLowerCase().replace('_', '-');
}

function sumCounts(counts) {
  return counts.reduce((sum, count) => sum + count, 0);
}
