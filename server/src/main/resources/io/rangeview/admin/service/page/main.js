// Polls /v1/dashboard while the page is visible, and renders it. Dashboard.java defines the data.

import {renderCharts} from './charts.js';
import {createElement, getElement} from './dom.js';
import {formatQuantity} from './format.js';
import {GridPanel} from './grid.js';
import {renderJobs} from './jobs.js';
import {NodePanel} from './nodes.js';
import {renderPartitions, renderViews} from './tables.js';

const DEFAULT_POLL_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 8000;

class StatusPage {
  #gridPanel = new GridPanel();
  #nodePanel = new NodePanel();
  #dashboard;
  #selectedViewName;

  async pollDashboard() {
    addEventListener('resize', () => this.#renderDashboard());
    while (true) {
      if (!document.hidden) {
        await this.#refreshDashboard();
      }
      const intervalMillis = this.#dashboard?.refresh_interval_millis ?? DEFAULT_POLL_INTERVAL_MILLIS;
      await new Promise((resolve) => setTimeout(resolve, intervalMillis));
    }
  }

  async #refreshDashboard() {
    let errorMessage = '';
    try {
      this.#dashboard = await fetchDashboard();
      const isHealthy = this.#dashboard.healthy;
      setHealth(isHealthy ? 'Healthy' : 'Not healthy', isHealthy ? 'fresh' : 'stale');
    } catch (error) {
      errorMessage = `No status from ${location.host}: ${error.message}. Every node serves this page.`;
      setHealth('Unknown', 'neutral');
    }
    getElement('connection-error').textContent = errorMessage;
    getElement('connection-error').hidden = errorMessage === '';
    document.querySelector('main').classList.toggle('outdated', errorMessage !== '');
    this.#renderDashboard();
  }

  #renderDashboard() {
    const dashboard = this.#dashboard;
    if (dashboard === undefined) {
      return;
    }
    const viewName = this.#findDisplayedView()?.name;
    renderSummary(dashboard);
    renderViews(dashboard, viewName, (name) => this.#selectView(name));
    renderJobs(dashboard);
    renderPartitions(dashboard);
    this.#nodePanel.renderNodes(dashboard);
    renderCharts(dashboard);
    this.#gridPanel.renderGrid(dashboard, viewName);
  }

  #selectView(name) {
    this.#selectedViewName = name;
    this.#renderDashboard();
  }

  /** Without a selection, it prefers a view that needs attention. */
  #findDisplayedView() {
    const views = this.#dashboard.views;
    return (
      views.find((view) => view.name === this.#selectedViewName) ??
      views.find((view) => view.state !== 'READY') ??
      views[0]
    );
  }
}

async function fetchDashboard() {
  // A relative URL would inherit a login in the page's own URL, which fetch refuses.
  const url = new URL('/v1/dashboard', location.origin);
  const response = await fetch(url, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS)});
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.message);
  }
  return body;
}

function setHealth(label, colourClass) {
  const badge = getElement('health');
  if (badge.textContent !== label) {
    badge.textContent = label;
    badge.className = `badge ${colourClass}`;
  }
}

function renderSummary(dashboard) {
  const liveCount = dashboard.nodes.filter((node) => node.summary.live).length;
  document.title = `${dashboard.cluster_name} · Rangeview`;
  getElement('cluster-name').textContent = dashboard.cluster_name;
  getElement('cluster-summary').textContent = [
    `${liveCount} of ${formatQuantity(dashboard.nodes.length, 'node')} up`,
    formatQuantity(dashboard.range_count, 'range'),
    `updated ${new Date(dashboard.time_millis).toLocaleTimeString()}`,
  ].join(' · ');
  getElement('problems').replaceChildren(...dashboard.problems.map((problem) => createElement('li', '', problem)));
  getElement('problems').hidden = dashboard.problems.length === 0;
}

new StatusPage().pollDashboard();
