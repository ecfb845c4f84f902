// The operators' page: sites, links, nodes, and what holds T back. All of it comes from /v1/status.

import {byId, element} from './dom.js';
import {showHealth} from './health.js';
import {Table} from './table.js';
import {age, bytes, cause, percent} from './words.js';

const RADIUS = 108;

const lag = millis => (millis === null ? '–' : age(millis));

const siteTable = new Table(byId('sites'), [
  {title: 'Site', cell: row => element('span', {className: `dot ${row.health}`}, row.health === 'retired' ? `${row.site} (retired)` : row.site)},
  {title: 'Nodes', numeric: true, cell: row => `${row.nodes_up} of ${row.nodes}`},
  {title: 'Ingest lag', numeric: true, cell: row => lag(row.ingest_lag_ms)},
  {title: 'Count lag', numeric: true, cell: row => lag(row.count_lag_ms)},
]);

const nodeTable = new Table(byId('nodes'), [
  {title: 'Node', cell: row => element('span', {className: `dot ${row.up ? 'healthy' : 'down'}`}, row.name)},
  {title: 'Lag', numeric: true, cell: row => (row.up ? lag(row.lag_ms) : '–')},
  {title: 'Memory', numeric: true, cell: row => (row.up ? percent(row.memory_bytes / row.memory_budget_bytes) : '–')},
  {title: 'Disk free', numeric: true, cell: row => (row.up ? bytes(row.disk_free_bytes) : '–')},
  {title: 'Version', cell: row => element('span', {className: 'wrapped'}, row.version ?? '–')},
  {title: 'Roles', cell: row => element('span', {className: 'quiet wrapped'}, row.roles.join(', '))},
]);

const moveTable = new Table(byId('moves'), [
  {title: 'Part', cell: row => row.part},
  {title: 'From', cell: row => row.from ?? '–'},
  {title: 'To', cell: row => row.to ?? '–'},
  {title: 'Copied', cell: row => (row.started ? element('progress', {max: row.bytes || 1, value: row.bytes - row.bytes_left}) : 'waiting')},
  {title: 'Left', numeric: true, cell: row => bytes(row.bytes_left)},
  {title: 'Time left', numeric: true, cell: row => (row.seconds_left == null ? '–' : age(1000 * row.seconds_left))},
  {title: 'Waits for', cell: row => row.waits_for ?? '–'},
]);

export function showOperations(status) {
  const context = {watermark: status.watermark};
  showHealth(status);
  byId('served-by').textContent = `as ${status.node} sees them`;
  nodeTable.show({rows: status.nodes.map(({scrubs, usage, ...node}) => node), name: 'nodes', context});
  byId('moves').hidden = !status.moves?.length;
  moveTable.show({rows: status.moves ?? [], name: 'moves', context, empty: ''});
  const rows = status.sites.map(site => {
    const nodes = status.nodes.filter(node => node.site === site.name);
    const lagMs = stamp => (site.reachable && stamp > 0 ? status.now - stamp : null);
    return {
      site: site.name,
      health: healthOf(site, nodes, status.held_back_by),
      nodes_up: nodes.filter(node => node.up).length,
      nodes: nodes.length,
      ingest_lag_ms: lagMs(site.sealed),
      count_lag_ms: lagMs(site.counted),
    };
  });
  siteTable.show({rows, name: 'sites', context});
  drawMap(rows, status);

  const item = (health, text) => element('li', {className: `dot ${health}`}, text);
  const causes = status.held_back_by.map(held => item('down', cause(held) + (held.remedy ? `. To end the wait, ${held.remedy}.` : '')));
  byId('causes').replaceChildren(
    ...(status.state === 'fresh' ? [item('healthy', 'Nothing holds counting back.')] : causes),
    ...status.shortages.map(shortage => item('down', `Batches are refused: ${shortage}.`)),
    ...(status.redundant ? [item('healthy', 'Everything has a spare copy.')] : status.repairs.map(repair => item('degraded', repair))));
}

function healthOf(site, nodes, causes) {
  if (site.retired) return 'retired';
  if (!site.reachable || causes.some(({kind, name}) => kind === 'site' && name === site.name)) return 'down';
  return nodes.every(node => node.up && !causes.some(({name}) => name === node.name)) ? 'healthy' : 'degraded';
}

function drawMap(rows, status) {
  const sites = rows.map((row, i) => {
    const angle = (2 * Math.PI * i) / rows.length;
    return {...row, x: 1.15 * RADIUS * Math.sin(angle), y: -RADIUS * Math.cos(angle)};
  });
  const live = sites.filter(site => site.health !== 'retired');
  const links = live.flatMap((a, i) => live.slice(i + 1).map(b => linkBetween(a, b, status)));
  const map = d3.select('#map').html(null);

  const lines = map.selectAll().data(links).join('g').attr('class', link => `link ${link.health}`);
  lines.append('path').attr('d', ({a, b}) => `M${a.x} ${a.y}L${b.x} ${b.y}`);
  lines.append('title').text(link => `${link.a.site} and ${link.b.site}: ${link.mbitS.toFixed(1)} Mbit/s`);
  lines.append('text').text(link => (link.health === 'down' ? '✕' : `${link.roundTripMs} ms`))
    .attr('x', ({a, b}) => (a.x + b.x) / 2).attr('y', ({a, b}) => (a.y + b.y) / 2 + 3);

  const dots = map.selectAll().data(sites).join('g')
    .attr('class', site => `site ${site.health}`).attr('transform', site => `translate(${site.x} ${site.y})`);
  dots.append('circle').attr('r', 15);
  dots.append('text').attr('class', 'nodes').attr('y', 3.5).text(site => `${site.nodes_up}/${site.nodes}`);
  dots.append('text').attr('y', site => (site.y > 0 ? 31 : -22)).text(site => site.site);
}

function linkBetween(a, b, status) {
  const ways = status.links.filter(({from, to}) => (from === a.site && to === b.site) || (from === b.site && to === a.site));
  const blamed = status.held_back_by.some(({kind, name}) => kind === 'link' && name === `${a.site}-${b.site}`);
  return {
    a,
    b,
    health: ways.some(way => !way.up) ? 'down' : blamed ? 'degraded' : 'healthy',
    roundTripMs: d3.max(ways, way => way.round_trip_ms),
    mbitS: d3.sum(ways, way => way.mbit_s),
  };
}
