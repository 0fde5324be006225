// The line charts of the dashboard's history.

import {createElement, createLegendEntry, createSvgElement, getElement} from './dom.js';
import {formatDuration, formatMillis, formatRate} from './format.js';

const HEIGHT = 112;
const PLOT_TOP = 7;
const PLOT_BOTTOM = HEIGHT - 16;
const PLOT_LEFT = 44;
const SECTION_PADDING = 30;
const MINUTE_MILLIS = 60_000;
const MAX_LAG_SERIES = 8;
const MAX_REFRESH_INTERVALS_PER_LINE = 6;

const MIN_RATE_LIMIT = 10;
const MIN_TIME_EXPONENT = -1;

export function renderCharts(dashboard) {
  renderChart(getElement('throughput-chart'), dashboard, createRateAxis, [
    {label: 'writes', colourClass: 'series-0', getValue: (sample) => sample.writes_per_second},
    {label: 'reads', colourClass: 'series-1', getValue: (sample) => sample.reads_per_second},
    {label: 'refused', colourClass: 'down', getValue: (sample) => sample.refusals_per_second},
  ]);
  renderChart(getElement('latency-chart'), dashboard, createTimeAxis, [
    {label: 'writes', colourClass: 'series-0', getValue: (sample) => sample.write_p99_millis},
    {label: 'reads', colourClass: 'series-1', getValue: (sample) => sample.read_p99_millis},
  ]);
  renderChart(getElement('lag-chart'), dashboard, createTimeAxis, [
    ...listLagSeries(dashboard),
    {label: 'upper bound', colourClass: 'neutral dashed', getValue: (sample) => sample.lag_bound_millis},
  ]);
}

/** A sample holds only the views with the highest lag, so more views share one line. */
function listLagSeries({views, history}) {
  if (views.length > MAX_LAG_SERIES) {
    const getValue = (sample) => {
      const lags = Object.values(sample.lag_p99_millis_by_view);
      return lags.length === 0 ? null : Math.max(...lags);
    };
    return [{label: `highest of ${views.length} views`, colourClass: 'series-0', getValue}];
  }
  return views
    .map(({name}, index) => ({
      label: name,
      colourClass: `series-${index}`,
      getValue: (sample) => sample.lag_p99_millis_by_view[name] ?? null,
    }))
    .filter((series) => history.some((sample) => series.getValue(sample) !== null));
}

function renderChart(section, dashboard, createAxis, seriesList) {
  const {history, time_millis: nowMillis} = dashboard;
  const width = section.offsetWidth - SECTION_PADDING;
  const historyMillis = nowMillis - (history[0]?.time_millis ?? nowMillis);
  const spanMillis = Math.max(1, Math.ceil(historyMillis / MINUTE_MILLIS)) * MINUTE_MILLIS;
  const values = seriesList.flatMap((series) => history.map(series.getValue)).filter((value) => value !== null);
  const {ticks, computeFraction, formatValue} = createAxis(values);
  const getX = (timeMillis) => width - 1 - ((width - 1 - PLOT_LEFT) * (nowMillis - timeMillis)) / spanMillis;
  const getY = (value) => PLOT_BOTTOM - (PLOT_BOTTOM - PLOT_TOP) * computeFraction(value);

  const chart = createSvgElement('svg', {class: 'chart', 'aria-hidden': true});
  for (const value of ticks) {
    const y = Math.round(getY(value)) + 0.5;
    chart.append(
      createSvgElement('line', {x1: PLOT_LEFT, x2: width, y1: y, y2: y}),
      createSvgElement('text', {x: PLOT_LEFT - 6, y: y + 3, 'text-anchor': 'end'}, formatValue(value)),
    );
  }
  chart.append(
    createSvgElement('text', {x: PLOT_LEFT, y: HEIGHT - 2}, `${formatDuration(spanMillis)} ago`),
    createSvgElement('text', {x: width, y: HEIGHT - 2, 'text-anchor': 'end'}, 'now'),
  );
  const legend = createElement('div', 'legend');
  for (const series of seriesList) {
    const latestValue = history.length === 0 ? null : series.getValue(history.at(-1));
    chart.append(createSvgElement('path', {class: series.colourClass, d: tracePath(dashboard, series, getX, getY)}));
    legend.append(
      createLegendEntry(series.colourClass, series.label, latestValue === null ? '–' : formatValue(latestValue)),
    );
  }
  section.replaceChildren(section.querySelector('h2'), chart, legend);
}

/** Returns SVG path data with a gap wherever there is no sample. */
function tracePath(dashboard, series, getX, getY) {
  const maxStepMillis = MAX_REFRESH_INTERVALS_PER_LINE * dashboard.refresh_interval_millis;
  let path = '';
  let previousTimeMillis = -Infinity;
  for (const sample of dashboard.history) {
    const value = series.getValue(sample);
    if (value !== null) {
      const point = `${getX(sample.time_millis).toFixed(1)} ${getY(value).toFixed(1)}`;
      path += sample.time_millis - previousTimeMillis > maxStepMillis ? `M${point}h0` : `L${point}`;
      previousTimeMillis = sample.time_millis;
    }
  }
  return path;
}

function createRateAxis(values) {
  const limit = roundUpAxisLimit(Math.max(MIN_RATE_LIMIT, ...values));
  return {ticks: [0, limit / 2, limit], computeFraction: (value) => value / limit, formatValue: formatRate};
}

/** The axis is logarithmic, so that normal times stay readable beside a spike. It covers at least 1 to 10 ms. */
function createTimeAxis(values) {
  const computeExponent = (millis) => Math.max(MIN_TIME_EXPONENT, Math.log10(millis));
  const minExponent = Math.floor(computeExponent(Math.min(1, ...values)));
  const decadeCount = Math.ceil(computeExponent(Math.max(10, ...values))) - minExponent;
  return {
    ticks: Array.from({length: decadeCount + 1}, (_, index) => 10 ** (minExponent + index)),
    computeFraction: (millis) => (computeExponent(millis) - minExponent) / decadeCount,
    formatValue: formatMillis,
  };
}

function roundUpAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * magnitude >= value);
}
