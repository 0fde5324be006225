// Polls /v1/dashboard while the page is visible, and renders it. Dashboard.java defines the data.

import {renderAvailability, renderConnectionFailure} from './banner.js';
import {renderCharts} from './charts.js';
import {fetchJson, repeatWhileVisible} from './connection.js';
import {getElement, setText} from './dom.js';
import {renderFeatures} from './features.js';
import {renderFirstSteps} from './firststeps.js';
import {formatQuantity, formatTime} from './format.js';
import {GridPanel} from './grid.js';
import {JobPanel} from './jobs.js';
import {NodePanel} from './nodes.js';
import {renderOverview} from './overview.js';
import {renderPartitions, renderViews} from './tables.js';

const DEFAULT_POLL_INTERVAL_MILLIS = 1000;
const DASHBOARD_TIMEOUT_MILLIS = 8000;

// A dashboard can take seconds, because it waits for other nodes. A probe does not, so it shows a frozen node sooner.
const PROBE_INTERVAL_MILLIS = 1000;
const PROBE_TIMEOUT_MILLIS = 1800;

class StatusPage {
  #gridPanel = new GridPanel();
  #jobPanel = new JobPanel();
  #nodePanel = new NodePanel();
  #dashboard;
  #selectedViewName;

  /** Why `#dashboard` is outdated. Only a new dashboard clears it. */
  #failureCause;

  startPolling() {
    addEventListener('resize', () => this.#renderDashboard());
    document.addEventListener('visibilitychange', () => {
      if (document.hidden) {
        this.#reportFailure('is not asked while this page is hidden');
      }
    });
    repeatWhileVisible(
      () => this.#refreshDashboard(),
      () => (this.#failureCause === undefined ? this.#dashboard.refresh_interval_millis : DEFAULT_POLL_INTERVAL_MILLIS),
    );
    repeatWhileVisible(
      () => fetchJson('/health', PROBE_TIMEOUT_MILLIS).catch((error) => this.#reportFailure(error.message)),
      () => PROBE_INTERVAL_MILLIS,
    );
  }

  async #refreshDashboard() {
    try {
      this.#dashboard = await fetchJson('/v1/dashboard', DASHBOARD_TIMEOUT_MILLIS);
    } catch (error) {
      this.#reportFailure(error.message);
      return;
    }
    if (document.hidden) {
      return;
    }
    this.#failureCause = undefined;
    document.body.classList.remove('outdated');
    renderAvailability(this.#dashboard);
    this.#renderDashboard();
  }

  #reportFailure(cause) {
    this.#failureCause = cause;
    document.body.classList.add('outdated');
    renderConnectionFailure(this.#dashboard, cause);
  }

  #renderDashboard() {
    const dashboard = this.#dashboard;
    if (dashboard === undefined) {
      return;
    }
    const viewName = this.#findDisplayedView()?.name;
    renderSummary(dashboard);
    renderOverview(dashboard);
    renderFeatures(dashboard);
    renderViews(dashboard, viewName, (name) => this.#selectView(name));
    renderFirstSteps(dashboard);
    this.#jobPanel.renderJobs(dashboard);
    renderPartitions(dashboard);
    this.#nodePanel.renderNodes(dashboard);
    renderCharts(dashboard);
    this.#gridPanel.renderGrid(dashboard, viewName);
  }

  #selectView(name) {
    this.#selectedViewName = name;
    this.#renderDashboard();
    getElement('segments').scrollIntoView({block: 'nearest'});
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

function renderSummary(dashboard) {
  const liveCount = dashboard.nodes.filter((node) => node.summary.live).length;
  const lostCount = dashboard.missing_nodes.filter((node) => node.replacement === 'LOST').length;
  const parts = [
    `${liveCount} of ${formatQuantity(dashboard.nodes.length, 'node')} up${lostCount === 0 ? '' : `, ${lostCount} lost`}`,
    formatQuantity(dashboard.range_count, 'range'),
    `as of ${formatTime(dashboard.time_millis)}`,
  ];
  setText('cluster-name', dashboard.cluster_name);
  setText('cluster-summary', parts.join(' · '));
}

new StatusPage().startPolling();
