// Real keepers, native nodes, a tunnel behind a faulty line, and Chromium, all on loopback.
import { execFileSync, spawn } from "node:child_process";
import fs from "node:fs";
import http from "node:http";
import net from "node:net";
import os from "node:os";
import path from "node:path";
import puppeteer from "puppeteer-core";

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
export async function until(what, test, seconds = 120) {
  for (const end = Date.now() + seconds * 1000; Date.now() < end; await sleep(100)) if (await test()) return;
  throw new Error(`timed out: ${what}`);
}

export async function startRig(skein, site, port) {
  const dir = fs.mkdtempSync(path.join(os.tmpdir(), "browser-run-"));
  const children = new Set();
  process.on("exit", () => children.forEach((child) => child.kill("SIGKILL")));
  const run = (...args) => execFileSync(skein, args, { encoding: "utf8" }).trim();
  function start(name, ...args) {
    const log = fs.openSync(`${dir}/${name}.log`, "a");
    const child = spawn(skein, args, { stdio: ["ignore", log, log] });
    children.add(child);
    return child;
  }
  const url = `http://127.0.0.1:${port}`;
  const seats = [1, 2, 3].map((i) => `${run("keeper", "init", `${dir}/k${i}`).match(/[0-9a-f]{64}/)[0]}@127.0.0.1:${port + i}`);
  run("fleet", "new", `${dir}/fleet`, ...seats);
  const keeper = (i) => start(`k${i}`, "keeper", "run", `${dir}/k${i}`, "--list", `${dir}/fleet/list`, "--listen", `127.0.0.1:${port + i}`);
  const keepers = [1, 2, 3].map(keeper);
  const pass = run("fleet", "pass", `${dir}/fleet`, "--account", "test");
  start("tunnel", "introducer", "--listen", `127.0.0.1:${port + 4}`, "--tunnel", `127.0.0.1:${port + 5}`, "--tunnel-plain", "--tunnel-allow", "127.0.0.0/8", "--tunnel-origin", url);

  // The line delays bytes, caps their rate, and stalls as TCP does after a loss.
  const line = { delay: 0, bytesPerMs: Infinity, stalls: 0, down: false, sockets: new Set(), cut() { this.sockets.forEach((s) => s.destroy()); } };
  net.createServer((near) => {
    if (line.down) return near.destroy();
    const far = net.connect(port + 5, "127.0.0.1");
    for (const [from, to] of [[near, far], [far, near]]) {
      let [free, queued, turn] = [0, 0, Promise.resolve()];
      line.sockets.add(from.setNoDelay());
      from.on("error", () => {}).on("close", () => (to.destroy(), line.sockets.delete(from)));
      from.on("data", (data) => {
        free = Math.max(free, Date.now()) + data.length / line.bytesPerMs + (Math.random() < line.stalls ? 250 : 0);
        const due = free + line.delay;
        if ((queued += data.length) > 128e3) from.pause();
        turn = turn.then(async () => {
          if (due > Date.now()) await sleep(due - Date.now());
          to.write(data);
          if ((queued -= data.length) <= 128e3) from.resume();
        });
      });
    }
  }).listen(port + 6, "127.0.0.1");
  const tunnel = `wss://127.0.0.1:${port + 6}`;
  const types = { ".js": "text/javascript", ".wasm": "application/wasm", ".html": "text/html" };
  http.createServer((request, reply) => {
    const file = path.join(site, request.url === "/" ? "index.html" : request.url);
    if (!fs.existsSync(file)) return reply.writeHead(404).end();
    fs.createReadStream(file).pipe(reply.writeHead(200, { "Content-Type": types[path.extname(file)] ?? "text/plain", "Cache-Control": "max-age=3600" }));
  }).listen(port, "127.0.0.1");

  async function native(name) {
    start(name, "node", "--dir", `${dir}/${name}`, "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0");
    await until(name, () => fs.existsSync(`${dir}/${name}/url`) && fs.existsSync(`${dir}/${name}/token`));
    const read = (file) => fs.readFileSync(`${dir}/${name}/${file}`, "utf8").trim();
    const [base, token] = [read("url"), read("token")];
    const agent = new http.Agent({ keepAlive: true });
    const api = (method, target, body) => new Promise((resolve, reject) => {
      http.request(`${base}/v1${target}`, { method, agent, headers: { Authorization: `Bearer ${token}` } }, async (reply) => {
        const text = Buffer.concat(await reply.toArray()).toString();
        reply.statusCode < 300 ? resolve(text && JSON.parse(text)) : reject(new Error(`${name} ${target}: ${text}`));
      }).on("error", reject).end(typeof body === "object" ? JSON.stringify(body) : body);
    });
    api.log = async (id, log = []) => {
      for (;;) {
        const { messages } = await api("GET", `/channels/${id}/messages?limit=1000${log.length ? `&after=${log.at(-1).position}` : ""}`);
        if (!messages.length) return log;
        log.push(...messages.map((m) => ({ ...m, kind: m.repeat ? "repeat" : "message", text: Buffer.from(m.payload ?? "", "base64").toString() })));
      }
    };
    return api;
  }
  async function chromium(profile) {
    const browser = await puppeteer.launch({ executablePath: "/usr/bin/chromium", userDataDir: `${dir}/${profile}`, args: ["--no-sandbox", "--no-proxy-server"], timeout: 90_000 });
    browser.kill = () => process.kill(-browser.process().pid, "SIGKILL");
    browser.tab = async () => {
      const page = await browser.newPage();
      await page.goto(url, { timeout: 90_000 });
      return page;
    };
    return browser;
  }
  async function restartKeepers(which, ms) {
    which.forEach((i) => keepers[i].kill("SIGKILL"));
    await sleep(ms);
    which.forEach((i) => (keepers[i] = keeper(i + 1)));
  }
  return { dir, pass, tunnel, line, native, chromium, restartKeepers };
}
