// The base-range by view-range grid of one view. SegmentGrid.java defines the data.

import {createLegendEntry, getElement, replaceContent, setText} from './dom.js';
import {formatConstant, formatCount} from './format.js';

/** The states other than fresh, in the order in which a cell stacks them. */
const STATES = ['DOWN', 'STALE', 'BUILDING', 'CATCHING_UP'];

/** One replica among thousands must still be visible. */
const MIN_BAND_FRACTION = 0.1;
const HINT = 'A cell shows the states of its replicas. Point at or tap one for the counts, or use the arrow keys.';
const STEPS_BY_KEY = {ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, 1], ArrowDown: [0, -1]};

export class GridPanel {
  #canvas = getElement('grid');
  #grid;
  #selectedCell;

  constructor() {
    for (const eventType of ['pointermove', 'click']) {
      this.#canvas.addEventListener(eventType, (event) => this.#selectPointedCell(event));
    }
    this.#canvas.addEventListener('focus', () => this.#selectCell(this.#selectedCell ?? {column: 0, row: 0}));
    this.#canvas.addEventListener('keydown', (event) => this.#moveSelection(event));
    for (const eventType of ['pointerleave', 'blur']) {
      this.#canvas.addEventListener(eventType, () => {
        if (document.activeElement !== this.#canvas) {
          this.#selectCell(undefined);
        }
      });
    }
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
    this.#describeSelectedCell();
  }

  #selectPointedCell({offsetX, offsetY}) {
    this.#selectCell({
      column: Math.floor((this.#grid.size * offsetX) / this.#canvas.clientWidth),
      row: Math.floor(this.#grid.size * (1 - offsetY / this.#canvas.clientHeight)),
    });
  }

  #moveSelection(event) {
    const step = STEPS_BY_KEY[event.key];
    if (step !== undefined && this.#selectedCell !== undefined) {
      event.preventDefault();
      this.#selectCell({column: this.#selectedCell.column + step[0], row: this.#selectedCell.row + step[1]});
    }
  }

  #selectCell(cell) {
    const clampIndex = (index) => Math.max(0, Math.min(this.#grid.size - 1, index));
    this.#selectedCell = cell && {column: clampIndex(cell.column), row: clampIndex(cell.row)};
    this.#drawCells();
    this.#describeSelectedCell();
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
        if (row === this.#selectedCell?.row && column === this.#selectedCell.column) {
          context.globalAlpha = 1;
          context.strokeStyle = style.color;
          context.lineWidth = gap;
          context.strokeRect(left + gap / 2, top + gap / 2, width - gap, height - gap);
        }
      }
    }
  }

  #describeSelectedCell() {
    const grid = this.#grid;
    if (grid === undefined || grid.size === 0 || this.#selectedCell === undefined) {
      getElement('grid-detail').textContent = grid === undefined ? 'The cluster has no view.' : HINT;
      return;
    }
    const {column, row} = this.#selectedCell;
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
