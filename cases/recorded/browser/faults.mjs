// Records what three tabs and two native nodes send and get while faults are drawn, and checks the record.
// The script "run" starts it.
import fs from "node:fs";
import { sleep, startRig, until } from "./rig.mjs";

const [skein, site, port, seed, rate, seconds, calm] = process.argv.slice(2);
const rig = await startRig(skein, site, +port);
let state = +seed * 7919;
const draw = (n) => (state = (state * 48271) % 2147483647) % n;
const [ann, bob] = await Promise.all([rig.native("ann"), rig.native("bob")]);
const { id } = await ann("POST", "/channels", { name: "busy" });
await ann("PUT", `/channels/${id}/fleet`, { fleet: rig.pass });
const { invite } = await ann("GET", `/channels/${id}/invite`);
await bob("POST", "/join", { invite });

// Each text is "NAME NUMBER TIME|WHAT ITS AUTHOR HAD LAST READ". A draft is stored before it is sent, as the manual says.
async function app({ tunnel, invite, name, after, drafts, next, writing }) {
  const batch = [];
  const flush = () => batch.length && console.log(JSON.stringify(batch.splice(0)));
  setInterval(flush, 100);
  const failed = (call) => (error) => batch.push({ error: `${call}: ${error.code}: ${error.message}` });
  const channel = await (await skein.open({ tunnel })).join(invite);
  let seen = "";
  window.writing = writing;
  (async () => {
    for await (const { kind, id, position, text, late } of channel.messages({ after })) {
      batch.push({ entry: { kind, id, position, text, late, at: Date.now() } });
      seen = text?.split("|")[0] ?? seen;
    }
    throw new Error("the iterator has ended");
  })().catch(failed("messages"));
  const send = (text) => channel.send(text, { key: text.split("|")[0] }).then(({ id }) => {
    batch.push({ saved: { text, id } });
    if (text.split(" ")[1] % 10 == 0) channel.waitKept(id).then(() => batch.push({ kept: id }), failed("waitKept"));
  }, failed("send"));
  (async () => {
    await Promise.all(drafts.map(send));
    while (window.writing) {
      const texts = [0, 1, 2].map(() => `${name} ${next++} ${Date.now()}|${seen}`);
      await storeDrafts(texts);
      await Promise.all(texts.map(send));
      await new Promise((resolve) => setTimeout(resolve, 200));
    }
    batch.push({ idle: true });
  })();
}

const saved = new Map(), kept = new Set(), problems = [], faults = [];
const tabs = ["t0", "t1", "t2"].map((name) => ({ name, log: [], drafts: new Set(), next: 0 }));
let browser = await rig.chromium("profile"), writing = true;
const queue = [];
async function openTab(tab) {
  tab.page = undefined;
  const page = (tab.page = await browser.tab());
  queue.push(tab);
  page.on("error", () => {}).on("console", (message) => {
    if (tab.page !== page || !message.text().startsWith("[{")) return;
    for (const event of JSON.parse(message.text())) {
      if (event.entry) tab.log.push(event.entry);
      if (event.saved) saved.set(event.saved.text, event.saved.id), tab.drafts.delete(event.saved.text);
      if (event.kept) kept.add(event.kept);
      if (event.error) problems.push(`${tab.name}: ${event.error}`), console.log(problems.at(-1));
      if (event.idle) tab.idle = true;
    }
  });
  await page.exposeFunction("storeDrafts", (texts) => tab.page !== page ? new Promise(() => {}) : texts.forEach((text) => (tab.drafts.add(text), tab.next++)));
  await page.evaluate(app, { tunnel: rig.tunnel, invite, name: tab.name, after: tab.log.at(-1)?.position, drafts: [...tab.drafts], next: tab.next, writing });
}
for (const tab of tabs) await openTab(tab);

const began = Date.now(), sends = [], bobLog = [];
const say = (api, text) => sends.push(api("POST", `/channels/${id}/messages`, text).then((sent) => saved.set(text, sent.id), (error) => problems.push(error.message)));
let count = 0;
const load = setInterval(() => { while (count < (Date.now() - began) * rate / 1000) say(ann, `ann ${count++} ${Date.now()}|`); }, 10);
const answering = (async () => {
  for (let i = 0; writing; i++, await sleep(200)) say(bob, `bob ${i} ${Date.now()}|${(await bob.log(id, bobLog)).findLast((m) => m.text[0] === "t")?.text.split("|")[0] ?? ""}`);
})();
async function replaceLeader(end) {
  const tab = queue.shift();
  await end(tab.page);
  await sleep(draw(1500));
  await openTab(tab);
}
const kinds = {
  closeLeader: () => replaceLeader((page) => page.close()),
  crashLeader: () => replaceLeader(async (page) => void (await page.createCDPSession()).send("Page.crash").catch(() => {})),
  async freezeLeader() {
    const session = await queue[0].page.createCDPSession();
    await session.send("Page.setWebLifecycleState", { state: "frozen" });
    await sleep(200 + draw(3000));
    await session.send("Page.setWebLifecycleState", { state: "active" });
    queue.push(queue.shift());
  },
  async killBrowser() {
    browser.kill();
    await sleep(500);
    browser = await rig.chromium("profile");
    queue.length = 0;
    for (const tab of tabs) await openTab(tab);
  },
  killOneKeeper: () => rig.restartKeepers([draw(3)], 1500),
  killAllKeepers: () => rig.restartKeepers([0, 1, 2], 1500),
  slowLine: async () => void (Object.assign(rig.line, { delay: 150, bytesPerMs: 125, stalls: 0.05 }), setTimeout(() => Object.assign(rig.line, { delay: 0, bytesPerMs: Infinity, stalls: 0 }), 12_000)),
  cutLine: async () => void ((rig.line.down = true), rig.line.cut(), setTimeout(() => (rig.line.down = false), 4000)),
};
for (let deck = []; Date.now() - began < seconds * 1000; await sleep(500 + draw(2000))) {
  if (calm) continue;
  if (!deck.length) deck = Object.keys(kinds);
  const [kind] = deck.splice(draw(deck.length), 1);
  faults.push({ kind, at: Date.now() - began });
  await kinds[kind]();
}
clearInterval(load);
writing = false;
const stopped = Date.now();
await answering;
await Promise.all(sends);
for (const tab of tabs) await tab.page.evaluate(() => (window.writing = false));
const logs = { ann: [], bob: bobLog, ...Object.fromEntries(tabs.map(({ name, log }) => [name, log])) };
const refresh = () => Promise.all([ann.log(id, logs.ann), bob.log(id, bobLog)]);
await until("all logs to be whole", async () => tabs.every((tab) => tab.idle) && (await refresh()) && Object.values(logs).every((log) => log.length >= saved.size), 90).catch((error) => problems.push(error.message));
const settled = Date.now() - stopped;
await sleep(2000);
await refresh();

for (const [reader, log] of Object.entries(logs)) {
  const place = new Map(), last = {};
  const wrong = (what) => problems.push(`${reader}: ${what}`);
  for (const { kind, text, id, late } of log) {
    if (kind !== "message" || late) { wrong(`a mark on ${id}: ${kind}`); continue; }
    const [head, cause] = text.split("|"), [name, number] = head.split(" ");
    if (place.has(head)) wrong(`${head} twice`);
    if (saved.get(text) !== id) wrong(`${head} has another ID than its send gave`);
    if (cause && !place.has(cause)) wrong(`${head} before its cause ${cause}`);
    if (name[0] === "t" && +number !== (last[name] ?? -1) + 1) wrong(`${head} out of call order`);
    place.set(head, id);
    last[name] = +number;
  }
  const lacking = [...saved.keys()].filter((text) => !place.has(text.split("|")[0]));
  if (lacking.length) wrong(`lacks ${lacking.length}, such as ${lacking[0]}`);
  if (reader[0] === "t" && log.some((entry, i) => entry.position !== tabs[0].log[i]?.position)) wrong("differs from the first tab");
}
const delays = tabs[2].log.filter(({ text }) => text?.startsWith("ann")).map(({ text, at }) => at - text.split(/[ |]/)[2]).sort((a, b) => a - b);
fs.writeFileSync(`${rig.dir}/record.json`, JSON.stringify({ faults, saved: [...saved], logs, problems }));
console.log(JSON.stringify({ seed, rate, saved: saved.size, byTabs: tabs.map((t) => t.next), kept: kept.size, faults: faults.map((f) => f.kind).join(" "), settled, p50: delays[delays.length >> 1], p99: delays[Math.floor(delays.length * 0.99)], problems: problems.length, first: problems.slice(0, 8), record: rig.dir }));
process.exit(problems.length ? 1 : 0);
