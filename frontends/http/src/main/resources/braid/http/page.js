// Shows /v1/overview, once a second while the page is visible. Names only ever become text nodes, never markup.

import {PartitionMap, pitchFor} from "./map.js";

const PERIOD_MS = 1000;
const PATIENCE_MS = 12_000;

const byId = (id) => document.getElementById(id);
const main = document.querySelector("main");
const sum = (numbers) => numbers.reduce((total, each) => total + each, 0);
const most = (numbers) => numbers.reduce((highest, each) => Math.max(highest, each), 0);
const number = (value) => value === null ? "?" : value.toLocaleString("en-US");
const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;

function time(ms) {
  if (ms === null) return "?";
  if (ms < 1000) return ms === 0 ? "0" : "< 1 s";
  const seconds = Math.round(ms / 1000);
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

const small = (text) => element("small", {}, text);
const empty = (text) => element("p", {className: "empty"}, text);

function setState(tone, text) {
  Object.assign(byId("state"), {className: tone, textContent: text});
}

function showFindings({findings}) {
  const worst = findings[0]?.severity;
  if (worst === "critical") setState(worst, "Something is held up");
  else if (worst === "warning") setState(worst, "Needs attention");
  else setState("good", "Healthy");
  const items = findings.map(({severity, subject, cause, remedy}) =>
    element("li", {className: severity}, element("b", {}, subject), cause, small(remedy)));
  // Leaving an unchanged list alone lets a command in it be selected and copied.
  if (items.map((item) => item.textContent).join("") !== byId("findings").textContent) {
    byId("findings").replaceChildren(...items);
  }
}

function showTotals({tables, nodes, groups}) {
  const partitions = sum(tables.map((table) => table.partitions));
  const busy = sum(tables.map((table) => table.busy_partitions));
  const lags = groups?.map((group) => group.lag_ms) ?? [null];
  const totals = [
    ["Changes a second", number(sum(nodes.map((node) => node.rate ?? 0))), ""],
    ["Busy partitions", number(busy), partitions ? `${(100 * busy / partitions).toFixed(1)}% of ${number(partitions)}` : ""],
    ["Longest lag", lags.length ? time(lags.includes(null) ? null : most(lags)) : "–", groups ? `of ${count(groups.length, "group")}` : ""],
    ["Nodes up", number(nodes.filter((node) => node.up).length), `of ${number(nodes.length)}`],
  ];
  byId("totals").replaceChildren(...totals.map(([name, value, note]) =>
    element("div", {}, element("dt", {}, name), element("dd", {}, value, small(note)))));
}

let maps = [];
let mapsShape = "";

function makeMap(table, span, pitch, width) {
  const map = new PartitionMap(Math.ceil(table.partitions / span), pitch, width);
  const [caption, pointed] = [small(""), small("")];
  Object.assign(map.canvas, {role: "img", ariaLabel: `The busy partitions of ${table.name}`});
  map.canvas.onpointerleave = () => pointed.textContent = "";
  map.canvas.onpointermove = (event) => {
    const under = map.at(event);
    if (!under) return;
    const first = under.cell * span;
    const last = Math.min(first + span, table.partitions) - 1;
    const which = first === last ? `partition ${first}` : `partitions ${first} to ${last}`;
    pointed.textContent = `· ${which}: ${under.rate ? count(under.rate, "change") + "/s" : "idle"}`;
  };
  byId("maps").append(element("h3", {}, table.name, caption, pointed), map.canvas);
  return {map, caption};
}

function showMaps({tables, cell_partitions: span}) {
  const width = byId("maps").clientWidth;
  const shape = JSON.stringify([width, devicePixelRatio, span, tables.map((table) => [table.name, table.partitions])]);
  if (shape !== mapsShape) {
    mapsShape = shape;
    const pitch = pitchFor(sum(tables.map((table) => table.partitions)) / span);
    byId("maps").replaceChildren(...tables.length ? [] : [empty("No tables yet. Make one with 'braid table create'.")]);
    byId("scale").textContent = span === 1 ? "one cell each" : `${number(span)} to a cell`;
    maps = tables.map((table) => makeMap(table, span, pitch, width));
  }
  tables.forEach((table, i) => {
    maps[i].caption.textContent = `${number(table.busy_partitions)} of ${number(table.partitions)} busy${table.keeps_latest ? ", keeps latest values" : ""}`;
    maps[i].map.show(table.cells, table.rates);
  });
}

function chartOf({name, rates}) {
  const highest = most(rates);
  const bars = rates.map((rate, stream) => {
    const bar = element("div", {title: `Stream ${stream}: ${count(rate, "change")}/s`});
    bar.style.height = `${100 * rate / Math.max(1, highest)}%`;
    return bar;
  });
  const label = (rate, stream) => element("span", {}, rates.length <= 8 ? `${stream}: ${number(rate)}/s` : stream);
  return [
    element("h3", {}, name, small(`${count(rates.length, "stream")} · ${number(sum(rates))} in all · busiest ${number(highest)}`)),
    element("div", {className: rates.length > 64 ? "bars dense" : "bars"}, ...bars),
    element("p", {className: "axis"}, ...rates.length <= 40 ? rates.map(label) : []),
  ];
}

function showFeeds({feeds}) {
  const charts = [...feeds].sort((one, other) => one.table - other.table).flatMap(chartOf);
  byId("feeds").replaceChildren(...charts.length ? charts : [empty("No feeds yet.")]);
}

function showGroups({groups, findings}) {
  const rowOf = (group) => {
    const finding = findings.find(({subject}) => subject === `group ${group.name}`);
    const cells = [
      group.name,
      group.feeds.join(", ") + (group.held_streams ? ` (${group.held_streams} held)` : ""),
      number(group.workers),
      number(group.lag_changes),
      time(group.lag_ms),
      time(group.expires_in_ms),
    ];
    const properties = {className: finding?.severity ?? "good", title: finding?.cause ?? group.name};
    return element("tr", properties, ...cells.map((text) => element("td", {}, text)));
  };
  // Whole seconds as shown, so that groups that keep up do not trade places all the time.
  const behind = ({lag_ms: ms}) => ms === null ? Number.MAX_SAFE_INTEGER : ms < 1000 ? 0 : Math.round(ms / 1000);
  const rows = [...groups ?? []].sort((one, other) => behind(other) - behind(one)).map(rowOf);
  const headings = ["Group", "Feed", "Workers", "Changes", "Lag", "Expires in"].map((text) => element("th", {}, text));
  byId("groups").replaceChildren(rows.length
    ? element("table", {}, element("tr", {}, ...headings), ...rows)
    : empty(groups ? "No groups yet. See 'braid tail --help' for how to join one." : "Measuring…"));
}

function showNodes({nodes}) {
  byId("nodes").className = nodes.length <= 8 ? "few" : "";
  byId("nodes").replaceChildren(...nodes.map((node) => {
    const [tone, state] = !node.up ? ["critical", "down"]
      : node.disk_full ? ["critical", "disk full"]
      : node.draining ? ["note", "draining"]
      : node.leads === 0 ? ["good follows", "follows"]
      : ["good", number(node.rate)];
    const details = [
      node.address,
      node.zone && `zone ${node.zone}`,
      `leads ${node.leads} of ${node.replicas}`,
      node.cpu_percent !== null && `${node.cpu_percent}% CPU`,
      node.written_bytes_per_second !== null && `${(node.written_bytes_per_second / 2 ** 20).toFixed(1)} MiB/s written`,
      node.free_bytes !== null && `${(node.free_bytes / 2 ** 30).toFixed(1)} GiB free`,
    ].filter(Boolean).join(" · ");
    return element("li", {className: tone, title: details}, element("b", {}, node.id), element("span", {}, state), small(details));
  }));
}

function showMoves({moves}) {
  const rowOf = ({from, to, reason, done_at_ms: at}) => element("tr", {className: at ? "good" : "note"},
    ...[at ? new Date(at).toLocaleTimeString() : "under way", from.join(", "), to.join(", "), reason].map((text) => element("td", {}, text)));
  const headings = ["When", "From shards", "To shards", "Why"].map((text) => element("th", {}, text));
  byId("moves").parentElement.hidden = moves.length === 0;
  byId("moves").replaceChildren(element("table", {}, element("tr", {}, ...headings), ...moves.map(rowOf)));
}

function show(overview) {
  main.hidden = false;
  main.className = "";
  byId("cluster").textContent = `cluster ${overview.cluster} · ${count(overview.shards, "shard")}`;
  for (const part of [showFindings, showTotals, showMaps, showFeeds, showGroups, showNodes, showMoves]) part(overview);
}

/** Resolves once a token has been typed. It is kept for this tab alone. */
function askForToken(refusal) {
  main.hidden = true;
  byId("login").hidden = false;
  byId("refusal").textContent = sessionStorage.token ? refusal : "This cluster needs a token.";
  setState("", "Locked");
  return new Promise((resolve) => byId("login").onsubmit = (event) => {
    event.preventDefault();
    sessionStorage.token = byId("token").value.trim();
    byId("login").reset();
    byId("login").hidden = true;
    resolve();
  });
}

async function refresh() {
  const response = await fetch("v1/overview", {
    headers: sessionStorage.token ? {Authorization: `Bearer ${encodeURI(sessionStorage.token)}`} : {},
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  const body = await response.json();
  if (response.ok) show(body);
  else if (response.status === 401 || response.status === 403) await askForToken(body.error.message);
  else throw new Error(body.error.message);
}

for (;;) {
  const due = new Promise((resolve) => setTimeout(resolve, PERIOD_MS));
  if (!document.hidden) {
    await refresh().catch((failure) => {
      main.className = "stale";
      setState("critical", `No answer from this node: ${failure.message}`);
    });
  }
  await due;
}
